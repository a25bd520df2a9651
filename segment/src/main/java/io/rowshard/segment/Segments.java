package io.rowshard.segment;

import io.micrometer.core.instrument.MeterRegistry;
import io.rowshard.protocol.ClusterMap;
import io.rowshard.protocol.rpc.RpcServer;
import io.rowshard.runtime.Disk;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import java.io.IOException;

/** Assembles one server's {@link SegmentService}. */
public final class Segments {
  private Segments() {}

  /** Lists the replicas on {@code disk} and registers their methods with {@code peerRpc}. */
  public static SegmentService start(
      SegmentConfig config,
      EventLoop loop,
      Network network,
      Disk disk,
      RpcServer peerRpc,
      ClusterMap map,
      long incarnation,
      MeterRegistry registry)
      throws IOException {
    throw new UnsupportedOperationException("the segment store is not implemented yet");
  }
}
