package io.rowshard.server.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.UnflushedReplay;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The log position of a range whose first memtable holds a replay, with its tail in group 5. */
class UnflushedReplayPositionTest {
  private static final UnflushedReplay REPLAY =
      UnflushedReplay.newBuilder().setTailFirstLsn(5).build();

  private final RangeLogPosition position = new RangeLogPosition();

  @BeforeEach
  void addReplay() {
    position.addReplay(REPLAY, 5, /* logOffset= */ 0, /* byteCount= */ 100);
  }

  @Test
  void copyIsNeededUntilAManifestWithoutTheReplayCommits() {
    position.onFreeze(1);
    position.addRecord(9, /* logOffset= */ 200, /* length= */ 10, /* rowMask= */ 1);
    position.onFlush(0);

    position.onManifestCommit(RangeManifest.newBuilder().setUnflushedReplay(REPLAY).build());
    assertThat(position.getFirstNeededLsn()).isEqualTo(5);

    position.onManifestCommit(RangeManifest.getDefaultInstance());
    position.onManifestCommit(RangeManifest.getDefaultInstance());
    assertThat(position.getFirstNeededLsn()).isEqualTo(9);
  }

  @Test
  void releaseDuringTheCopyCoversNoMemtable() {
    position.onManifestCommit(RangeManifest.getDefaultInstance());

    assertThat(position.getFirstNeededLsn()).isEqualTo(5);
  }
}
