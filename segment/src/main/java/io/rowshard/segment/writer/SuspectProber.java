package io.rowshard.segment.writer;

import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.SegmentReplica;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.peer.Peers.Traffic;
import io.rowshard.segment.peer.SegmentMethods;
import java.util.List;

/**
 * Keeps a suspected server suspected for as long as it is late, so that no write has to discover
 * that again. A probe waits for the network and for the holder's running disk operation. It does no
 * I/O, because the probes of all writers would saturate a slow disk.
 */
final class SuspectProber {
  private static final int PROBES_PER_SUSPICION = 4;

  /** Fewer consecutive late probes are usual on a machine that is short of CPU. */
  private static final int MIN_LATE_DISK_PROBE_COUNT = 4;

  private final SegmentContext context;
  private final WriterContext writer;
  private final LatenessPolicy latenessPolicy;
  private EventLoop.Timer nextRound;
  private long lateDiskProbeCount;

  SuspectProber(SegmentContext context, WriterContext writer, LatenessPolicy latenessPolicy) {
    this.context = context;
    this.writer = writer;
    this.latenessPolicy = latenessPolicy;
    nextRound = scheduleRound();
  }

  void close() {
    nextRound.cancel();
  }

  /** Once all logs have left a slow disk, it has no running operation that a probe could await. */
  void recordDiskProbe(long delayNanos) {
    boolean isLate = delayNanos > latenessPolicy.getSoleTimeoutNanos(0, context.getNowNanos());
    lateDiskProbeCount = isLate ? lateDiskProbeCount + 1 : 0;
    if (lateDiskProbeCount >= MIN_LATE_DISK_PROBE_COUNT) {
      writer.placement().renewSuspicion(writer.placement().getLocalServerId());
    }
  }

  private EventLoop.Timer scheduleRound() {
    return context
        .loop()
        .schedule(context.config().avoidNanos() / PROBES_PER_SUSPICION, this::probeSuspects);
  }

  private void probeSuspects() {
    nextRound = scheduleRound();
    writer.placement().listLiveSuspectIds().forEach(this::probeServer);
  }

  private void probeServer(int serverId) {
    long nowNanos = context.getNowNanos();
    SegmentReplica holder = SegmentReplica.newBuilder().setServerId(serverId).build();
    long timeoutNanos =
        latenessPolicy.getTimeoutNanos(new ReplicatedCall(List.of(holder), nowNanos, 0), nowNanos);
    EventLoop.Timer timeout =
        context.loop().schedule(timeoutNanos, () -> writer.placement().renewSuspicion(serverId));
    writer
        .peers()
        .call(
            serverId,
            Traffic.INTERACTIVE,
            SegmentMethods.AWAIT_PROGRESS,
            Empty.getDefaultInstance(),
            response -> timeout.cancel(),
            failure -> timeout.cancel());
  }
}
