package io.rowshard.server.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.proto.LoadReport;
import io.rowshard.protocol.proto.RowLoad;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class WriteSamplerTest {
  private final WriteSampler sampler = new WriteSampler(1);

  @Test
  void fewWritesAreCountedExactlyAndOnlyInTheirWindow() {
    addWrites(createMutation("a"), 1);
    addWrites(createMutation("b"), 511);

    assertThat(endWindow())
        .extracting(row -> row.getKeyPrefix().toStringUtf8(), RowLoad::getRowsPerSecond)
        .containsExactly(tuple("b", 511f), tuple("a", 1f));
    assertThat(endWindow()).isEmpty();
  }

  @Test
  void estimatesAreUnbiasedAtBothEndsOfAWindow() {
    Map<String, Double> sums = new HashMap<>();
    for (int window = 0; window < 100; window++) {
      addWrites(createMutation("first"), 10_000);
      addWrites(createMutation("middle"), 80_000);
      addWrites(createMutation("last"), 10_000);
      endWindow()
          .forEach(
              row ->
                  sums.merge(
                      row.getKeyPrefix().toStringUtf8(),
                      (double) row.getRowsPerSecond(),
                      Double::sum));
    }

    assertThat(sums.get("first")).isCloseTo(1e6, withinPercentage(5));
    assertThat(sums.get("last")).isCloseTo(1e6, withinPercentage(5));
  }

  @Test
  void uniformLoadHasNoBusyRow() {
    for (int i = 0; i < 50_000; i++) {
      addWrites(createMutation("row" + i % 10_000), 1);
    }

    assertThat(endWindow()).isEmpty();
  }

  @Test
  void longKeysWithOnePrefixStayDistinct() {
    addWrites(createMutation("x".repeat(999) + "a"), 3);
    addWrites(createMutation("x".repeat(999) + "b"), 2);

    assertThat(endWindow())
        .extracting(
            row -> row.getKeyPrefix().size(), RowLoad::getKeyLength, RowLoad::getRowsPerSecond)
        .containsExactly(
            tuple(WriteSampler.MAX_KEY_PREFIX_BYTES, 1000, 3f),
            tuple(WriteSampler.MAX_KEY_PREFIX_BYTES, 1000, 2f));
  }

  @Test
  void samplingAllocatesNothingAfterTheFirstWindow() {
    MutationView mutation = createMutation("row");
    addWrites(mutation, 1_000_000);
    assertThat(endWindow()).hasSize(1);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    addWrites(mutation, 1_000_000);

    // About 4,400 of the writes are sampled.
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(4_000);
  }

  private static MutationView createMutation(String key) {
    ByteBuf buffer = Unpooled.buffer(2_000);
    MutationView.writePrefix(
        buffer, MutationType.DELETE, 1, 1, key.getBytes(UTF_8), new byte[0], 0);
    return new MutationView().wrap(buffer, 0);
  }

  private void addWrites(MutationView mutation, int writeCount) {
    for (int i = 0; i < writeCount; i++) {
      if (sampler.countWrite()) {
        sampler.addSample(1, mutation, "name", "host");
      }
    }
  }

  private List<RowLoad> endWindow() {
    LoadReport.Builder report = LoadReport.newBuilder();
    sampler.endWindow(1, report);
    return report.getBusiestRowsList();
  }
}
