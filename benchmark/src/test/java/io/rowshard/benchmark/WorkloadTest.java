package io.rowshard.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.benchmark.report.ClientCounters;
import io.rowshard.benchmark.report.Json;
import io.rowshard.benchmark.report.Measurements;
import io.rowshard.benchmark.report.Report;
import io.rowshard.benchmark.report.RunResult;
import io.rowshard.benchmark.report.Verification;
import io.rowshard.benchmark.verify.Findings;
import io.rowshard.benchmark.workload.RowContents;
import io.rowshard.benchmark.workload.RowKeys;
import io.rowshard.benchmark.workload.Slice;
import io.rowshard.benchmark.workload.Tables;
import io.rowshard.benchmark.workload.Workload;
import io.rowshard.benchmark.workload.WriteKind;
import io.rowshard.benchmark.workload.Writes;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jpountz.lz4.LZ4Factory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

final class WorkloadTest {
  private static final int WRITE_COUNT = 200_000;

  @Test
  void derivesTheFleetShapeFromTheServerCount() {
    Workload workload = createWorkload(300);
    assertThat(workload.traffic().rowsPerSecond()).isEqualTo(2_000_000);
    assertThat(workload.traffic().clientCount()).isEqualTo(4_000);
    assertThat(Stream.of(WriteKind.values()).mapToInt(workload.tables()::getRangeCount).sum())
        .isEqualTo(60_000);
  }

  @Test
  void mixesKindsAndSkewsRows() {
    Writes writes = new Writes(createWorkload(1));
    Map<WriteKind, List<Long>> positions = new EnumMap<>(WriteKind.class);
    for (long writeId = 0; writeId < WRITE_COUNT; writeId++) {
      WriteKind kind = writes.getKind(writeId);
      positions
          .computeIfAbsent(kind, unused -> new ArrayList<>())
          .add(writes.getPosition(kind, writes.getRowId(kind, writeId)));
    }
    assertThat(positions.get(WriteKind.INCREMENT).size()).isBetween(7_600, 8_400);
    assertThat(positions.get(WriteKind.APPEND).size()).isBetween(1_800, 2_200);
    for (List<Long> kindPositions : positions.values()) {
      long[] counts =
          kindPositions.stream()
              .collect(Collectors.groupingBy(position -> position, Collectors.counting()))
              .values()
              .stream()
              .mapToLong(Long::longValue)
              .sorted()
              .toArray();
      assertThat(counts[counts.length - 1]).isGreaterThan(50 * counts[counts.length / 2]);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "--row-bytes=1024, 2, 3",
    "--row-bytes=100, 1.2, 3",
    "--row-bytes=100000, 2, 3",
    "--incompressible, 0.99, 1.01"
  })
  void valuesHaveTheMeanSizeAndABoundedCompressionRatio(
      String option, double minimumRatio, double maximumRatio) {
    Workload workload = createWorkload(6, option);
    RowContents contents = new RowContents(workload);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    int rowCount = 0;
    while (bytes.size() < 64 << 20) {
      Stream.of(contents.createValues(rowCount++)).forEach(bytes::writeBytes);
    }
    assertThat((double) bytes.size() / rowCount / workload.rows().meanRowBytes())
        .isBetween(0.9, 1.1);
    int compressedBytes =
        LZ4Factory.fastestInstance().fastCompressor().compress(bytes.toByteArray()).length;
    assertThat((double) bytes.size() / compressedBytes).isBetween(minimumRatio, maximumRatio);
  }

  @Test
  void equilibriumFollowsTwoTimesToLiveAndGivesEachDeviceAscendingKeys() {
    Workload workload =
        CommandLine.populateCommand(new WorkloadOptions(), "--shape=EQUILIBRIUM")
            .toWorkload(1, new Tables("bench", 6, 200, 100), /* supportsIdempotencyKeys= */ true);
    assertThat(workload.phases().warmUpSeconds()).isEqualTo(200);
    Writes writes = new Writes(workload);
    Map<Long, byte[]> lastKeyByPosition = new HashMap<>();
    for (int index = 0; index < WRITE_COUNT; index++) {
      byte[] key = writes.getKey(WriteKind.PUT, Writes.toWriteId(index % 1_000, index / 1_000));
      byte[] lastKey = lastKeyByPosition.put(RowKeys.getPosition(key), key);
      assertThat(Arrays.compareUnsigned(key, lastKey)).isPositive();
    }
    assertThat(lastKeyByPosition).hasSize(15_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void equilibriumUsesIdempotencyKeysWhereTheStoreHasThem(boolean supportsIdempotencyKeys) {
    Workload workload =
        CommandLine.populateCommand(new WorkloadOptions(), "--shape=EQUILIBRIUM")
            .toWorkload(1, new Tables("bench", 6, 200, 100), supportsIdempotencyKeys);
    assertThat(workload.traffic().idempotencyKeys()).isEqualTo(supportsIdempotencyKeys);
  }

  @Test
  void partIndexInvertsBoundary() {
    int count = 48_000;
    for (int index = 1; index < count; index++) {
      long boundary = RowKeys.getBoundary(index, count);
      assertThat(RowKeys.getPartIndex(boundary, count)).isEqualTo(index);
      assertThat(RowKeys.getPartIndex(boundary - 1, count)).isEqualTo(index - 1);
    }
  }

  @Test
  void theReportOfOnePartOfALargeRunStaysSmall() {
    Workload workload = createWorkload(300, "--duration=580");
    SplittableRandom random = new SplittableRandom(1);
    Measurements measurements = new Measurements();
    for (int second = 0; second < 600; second++) {
      measurements.addCounters(
          second, new ClientCounters(31_250, 2_500, 70_000, 23_000, 37_000_000, 60));
      for (int write = 0; write < 5_000; write++) {
        long nanos = (long) (10e6 * Math.exp(random.nextGaussian()));
        measurements
            .getWrites(second >= 300 && write < 100 ? 1 + second / 60 : 0, second)
            .recordSaved(write % 20 == 0 ? WriteKind.INCREMENT : WriteKind.PUT, nanos, nanos);
      }
    }
    Verification verification = new Findings().toVerification();
    RunResult result =
        new RunResult(
            "test",
            workload,
            0,
            List.of(new Slice(63, 126)),
            List.of(),
            measurements,
            new Measurements(),
            null,
            verification);
    assertThat(Json.format(Report.from(result)).length()).isLessThan(200_000);
  }

  private static Workload createWorkload(int serverCount, String... arguments) {
    return CommandLine.populateCommand(new WorkloadOptions(), arguments)
        .toWorkload(
            1, new Tables("bench", serverCount, 200, 0), /* supportsIdempotencyKeys= */ true);
  }
}
