package io.rowshard.hbase;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotFoundException;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;

/** What a blocking or asynchronous table or mutator needs for its calls. */
record TableContext(
    TableName name,
    Configuration configuration,
    ClientSession session,
    Schemas schemas,
    int clientTimeoutMillis,
    int timeoutMillis,
    int maxCellBytes) {
  /** The client's own timeout still applies, so this can only shorten it. Zero or less is unset. */
  TableContext withTimeout(long millis) {
    return millis <= 0 || millis >= timeoutMillis
        ? this
        : new TableContext(
            name, configuration, session, schemas, clientTimeoutMillis, (int) millis, maxCellBytes);
  }

  /** Zero or less is unset. */
  TableContext withMaxCellBytes(int bytes) {
    return bytes <= 0
        ? this
        : new TableContext(
            name, configuration, session, schemas, clientTimeoutMillis, timeoutMillis, bytes);
  }

  TableCall startCall() {
    return new TableCall(this);
  }

  ResultScanner openScanner(Scan scan) throws IOException {
    Unsupported.rejectQueryMetrics(scan);
    try {
      return new RowshardResultScanner(
          session.client(), startCall().checkAccess(scan.getFamilyMap().keySet()), scan);
    } catch (TableNotFoundException e) {
      new StartRowGuard(scan).recordFailure();
      return FailedScanner.createScanner(scan, e);
    }
  }

  RowshardRegionLocator createRegionLocator() {
    return new RowshardRegionLocator(name, session.client().admin(), timeoutMillis);
  }
}
