package io.rowshard.server.range;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.proto.RangeRecord;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class RangeTest {
  private static final int KEY_BYTES = 4_000;
  private static final int RANGE_COUNT = 1_000;

  private final ClusterMap map = new ClusterMap();

  @Test
  void boundsAreNotCopied() throws IOException {
    RangeRecord record =
        RangeRecord.parseFrom(
            RangeRecord.newBuilder()
                .setStartKey(ByteString.copyFromUtf8("b".repeat(KEY_BYTES)))
                .setEndKey(ByteString.copyFromUtf8("d".repeat(KEY_BYTES)))
                .build()
                .toByteArray());
    Range[] ranges = new Range[RANGE_COUNT];
    ranges[0] = new Range(record, map);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    for (int index = 0; index < RANGE_COUNT; index++) {
      ranges[index] = new Range(record, map);
    }

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan((long) RANGE_COUNT * KEY_BYTES);
    assertThat(ranges[0].containsKey("b".getBytes(UTF_8))).isFalse();
    assertThat(ranges[0].containsKey(record.getStartKey().toByteArray())).isTrue();
    assertThat(ranges[0].containsKey("d".getBytes(UTF_8))).isTrue();
    assertThat(ranges[0].containsKey(record.getEndKey().toByteArray())).isFalse();
  }
}
