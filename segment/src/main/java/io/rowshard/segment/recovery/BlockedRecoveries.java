package io.rowshard.segment.recovery;

import com.google.common.base.Throwables;
import io.rowshard.protocol.proto.BlockedRecovery;
import io.rowshard.protocol.proto.LogInfo;
import io.rowshard.segment.context.SegmentContext;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The logs whose last recovery on this server has failed, for the coordinator's status. */
final class BlockedRecoveries {
  /** A report outlives the attempt that would renew it, which takes about one RPC timeout. */
  private static final int RETENTION_TIMEOUT_COUNT = 4;

  private record Report(BlockedRecovery recovery, long expiryNanos) {}

  private final SegmentContext context;
  private final Int2ObjectMap<Report> reportsByLogId = new Int2ObjectLinkedOpenHashMap<>();

  BlockedRecoveries(SegmentContext context) {
    this.context = context;
  }

  /** Records the end of an attempt. {@code failure} is null if it succeeded. */
  void recordAttempt(LogInfo log, @Nullable Throwable failure) {
    int logId = log.getLogId();
    if (failure != null
        && Throwables.getRootCause(failure) instanceof RecoveryBlockedException blocked) {
      BlockedRecovery recovery =
          BlockedRecovery.newBuilder()
              .setLogId(logId)
              .addAllAcceptedSegmentIds(log.getAcceptedSegmentIdsList())
              .setReason(String.valueOf(blocked.getMessage()))
              .addAllMissingReplicas(blocked.getMissingReplicas())
              .build();
      long retentionNanos = RETENTION_TIMEOUT_COUNT * context.config().rpcTimeoutNanos();
      reportsByLogId.put(logId, new Report(recovery, context.getNowNanos() + retentionNanos));
    } else {
      reportsByLogId.remove(logId);
    }
  }

  List<BlockedRecovery> listRecoveries() {
    reportsByLogId.values().removeIf(report -> report.expiryNanos <= context.getNowNanos());
    return reportsByLogId.values().stream().map(Report::recovery).toList();
  }
}
