package org.apache.flink.connector.hbase.sink;

import org.apache.hadoop.hbase.client.BufferedMutator;
import org.apache.hadoop.hbase.client.RetriesExhaustedWithDetailsException;

/** Like Flink's sink, a listener of this package that returns normally. */
public final class FakeSinkListener implements BufferedMutator.ExceptionListener {
  @Override
  public void onException(RetriesExhaustedWithDetailsException report, BufferedMutator mutator) {}
}
