package io.rowshard.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.proto.CommitMark;
import io.rowshard.protocol.proto.LogManifest;
import org.junit.jupiter.api.Test;

class CommitMarksTest {
  private final CommitMarks marks = new CommitMarks();
  private final LogManifest.Builder manifest = LogManifest.newBuilder();

  @Test
  void keepsOnlyTheLatestMarkAndThoseAroundTheEndsOfSegments() {
    for (long lsn = 0; lsn <= 1000; lsn += 10) {
      if (lsn == 300 || lsn == 600) {
        manifest.addSegmentsBuilder().setSealed(true).setLastLsn(lsn - 5);
      }
      marks.addMarks(manifest.setCommittedLsn(lsn).build(), 1 + lsn);
    }
    assertThat(marks.addMarks(manifest.build(), 2000).getCommitMarksList())
        .extracting(CommitMark::getTimeMillis)
        .containsExactly(1L, 291L, 301L, 591L, 601L, 2000L);

    manifest.removeSegments(0).setReleasedLsn(400);
    assertThat(marks.addMarks(manifest.build(), 2001).getCommitMarksList())
        .extracting(CommitMark::getTimeMillis)
        .containsExactly(301L, 591L, 601L, 2001L);
  }

  @Test
  void keepsTheStartOfALogThatOpenedWithoutTheClusterTime() {
    marks.addMarks(manifest.build(), 0);
    marks.markStart(5);
    marks.addMarks(manifest.setCommittedLsn(10).build(), 11);
    marks.markStart(15);

    assertThat(marks.addMarks(manifest.setCommittedLsn(20).build(), 21).getCommitMarksList())
        .first()
        .isEqualTo(CommitMark.newBuilder().setLsn(0).setTimeMillis(5).build());
  }

  @Test
  void addsNoMarkWithoutTheClusterTime() {
    assertThat(marks.addMarks(manifest.build(), 0).getCommitMarksList()).isEmpty();
  }
}
