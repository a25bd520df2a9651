package io.rowshard.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.proto.PendingLog;
import io.rowshard.protocol.proto.RangeRecord;
import org.junit.jupiter.api.Test;

final class LogChainTest {
  /** The log may have released only some originals, and the rest would hide their copies. */
  @Test
  void replaySkipsSupersededPendingRecords() {
    RangeRecord range =
        RangeRecord.newBuilder()
            .addPendingLogs(PendingLog.newBuilder().setLogId(4).setEpoch(2).setSupersededLsn(70))
            .addPendingLogs(PendingLog.newBuilder().setLogId(5).setEpoch(3))
            .build();

    assertThat(LogChain.listEntries(range))
        .containsExactly(new LogChain.Entry(4, 2, 70), new LogChain.Entry(5, 3, 0));
  }
}
