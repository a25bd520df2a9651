package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.append;
import static io.rowshard.storage.TestMutation.deleteRow;
import static io.rowshard.storage.TestMutation.encodeLong;
import static io.rowshard.storage.TestMutation.increment;
import static io.rowshard.storage.TestMutation.put;
import static io.rowshard.storage.TestMutation.toBytes;
import static io.rowshard.storage.TestMutation.toText;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.client.CompoundMutation;
import io.rowshard.protocol.client.CompoundMutation.Kind;
import io.rowshard.protocol.client.CompoundMutation.Step;
import io.rowshard.protocol.client.CompoundResult;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.RunFooter;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.protocol.proto.RunSample;
import io.rowshard.protocol.proto.SampledRow;
import io.rowshard.segment.RunFiles.Priority;
import io.rowshard.storage.RangeStore.Result;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads stored runs and redo records of each format version, intact and damaged. */
class RunFormatTest {
  private static final Map<String, Map<String, String>> EXPECTED_ROWS =
      Map.of(
          "counter", Map.of("n", encodeLong(42)),
          "log", Map.of("text", "first,second"),
          "truck-1", Map.of("fuel", "full".repeat(40), "speed", "88"),
          "truck-2", Map.of("speed", "0"));

  private static final TestMutation KEYED_INCREMENT =
      increment("counter", "n", 42).withIdempotencyKey("invoice-1");

  private final StoreFixture fixture = createFixture();
  private byte[] file = {};
  private byte[] summary = {};

  private void selectRun(int formatVersion) {
    List<byte[]> lines = readResource("run-v" + formatVersion + ".hex");
    file = lines.get(0);
    summary = lines.get(1);
  }

  static StoreFixture createFixture() {
    StoreFixture fixture = new StoreFixture(1, StoreFixture.createSmallConfig(1 << 20).build());
    fixture.setExpiry(Duration.ZERO, Duration.ofDays(36_500));
    return fixture;
  }

  /** Returns the bytes of each line that is not a comment. */
  static List<byte[]> readResource(String name) {
    try {
      return Resources.readLines(Resources.getResource(name), US_ASCII).stream()
          .filter(line -> !line.startsWith("#"))
          .map(HexFormat.of()::parseHex)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static CompletableFuture<RangeStore> open(StoreFixture fixture, byte[] file, byte[] summary) {
    RunInfo run =
        RunInfo.newBuilder()
            .setFile(fixture.files.addFile(file))
            .setSummary(ByteString.copyFrom(summary))
            .build();
    // Only an unpacked manifest can hold a malformed summary.
    return fixture
        .open(1, "", "", RangeManifest.newBuilder().addUnpackedRuns(run))
        .thenApply(store -> fixture.store = store);
  }

  private void assertExpectedContents() {
    assertThat(((Result.Applied) fixture.apply(KEYED_INCREMENT)).isDuplicate()).isTrue();
    assertThat(fixture.scanAll()).isEqualTo(EXPECTED_ROWS);
    EXPECTED_ROWS.forEach((key, cells) -> assertThat(fixture.get(key)).isEqualTo(cells));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void readsStoredRun(int formatVersion) {
    selectRun(formatVersion);
    fixture.simulation.await(open(fixture, file, summary));
    assertThat(toText(fixture.store.takeCheckpoint())).isEqualTo("sessions");
    assertExpectedContents();
  }

  @ParameterizedTest
  @CsvSource({"run-v3.hex, 1", "run-v4-hashed-key.hex, 0"})
  void flushSamplesRowsOnlyBesideARunWithoutAGarbageSample(String resource, int expectedRowCount) {
    List<byte[]> lines = readResource(resource);
    fixture.simulation.await(open(fixture, lines.get(0), lines.get(1)));

    fixture.apply(TestMutation.put("new", "c", "value"));
    fixture.flush();

    RunSample sample = fixture.simulation.await(fixture.openRun(1).loadSample(Priority.BACKGROUND));
    assertThat(sample.getRowsCount()).isEqualTo(expectedRowCount);
    assertThat(sample.getGarbage().getItemsCount()).isEqualTo(2);
  }

  @Test
  void footerAndSampleDescribeStoredRun() {
    selectRun(3);
    fixture.simulation.await(open(fixture, file, summary));

    RunFooter footer = fixture.simulation.await(fixture.openRun(0).loadFooter(Priority.BACKGROUND));
    List<SampledRow> sample =
        fixture.simulation.await(fixture.openRun(0).loadSample(Priority.BACKGROUND)).getRowsList();

    assertThat(footer.getRows().getEntryCount()).isEqualTo(4);
    assertThat(footer.getIdempotencyKeys().getEntryCount()).isOne();
    assertThat(
            footer.getRows().getNewestTimestampMillis()
                - footer.getRows().getOldestTimestampMillis())
        .as("the age of the cell 'fuel'")
        .isBetween(1_000L, 1_100L);
    assertThat(sample).map(SampledRow::getKeyHash).isSorted();
    assertThat(sample).map(SampledRow::getCellCount).containsExactlyInAnyOrder(1, 1, 1, 2);
    assertThat(sample.stream().mapToLong(SampledRow::getRawBytes).sum())
        .isEqualTo(footer.getRows().getRawBytes());
  }

  private static List<ByteBuf> readRedoRecords(String name) {
    return readResource(name).stream().map(Unpooled::wrappedBuffer).toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"redo-v1.hex", "redo-v2.hex"})
  void replaysStoredRedoRecords(String resourceName) {
    fixture.simulation.await(fixture.store.replay(readRedoRecords(resourceName)));
    assertExpectedContents();
  }

  @Test
  void replaysStoredGuardedCellsAndCompound() {
    TestMutation compound =
        TestMutation.of(
                "row",
                new CompoundMutation(
                    null,
                    List.of(
                        new Step(Kind.DELETE, MutationView.NO_TIMESTAMP, toBytes("c"), new byte[0]),
                        new Step(
                            Kind.APPEND, MutationView.NO_TIMESTAMP, toBytes("d"), toBytes("x"))),
                    true))
            .withIdempotencyKey("invoice-2");
    fixture.simulation.await(fixture.store.replay(readRedoRecords("redo-v2-compound.hex")));

    Result.Applied result = (Result.Applied) fixture.apply(compound);

    assertThat(result.isDuplicate()).isTrue();
    assertThat(
            CompoundResult.decode(Unpooled.wrappedBuffer(result.values()))
                .cells()
                .get(toBytes("d")))
        .isEqualTo(toBytes("x"));
    assertThat(fixture.get("row")).isEqualTo(Map.of("a", "old", "b", "new", "d", "x"));
  }

  @Test
  void keyOfFormatVersion1MatchesAnyMutation() {
    fixture.simulation.await(fixture.store.replay(readRedoRecords("redo-v1.hex")));
    fixture.flush();
    TestMutation other = increment("counter", "n", 1).withIdempotencyKey("invoice-1");
    other.cells().put("a", encodeLong(1));

    Result.Applied result = (Result.Applied) fixture.apply(other);

    assertThat(result.isDuplicate()).isTrue();
    assertThat(toText(result.values())).isEqualTo(encodeLong(0) + encodeLong(42));
    assertThat(fixture.apply(append("counter", "log", "x").withIdempotencyKey("invoice-1")))
        .isInstanceOf(Result.Applied.class);
    assertExpectedContents();
  }

  @Test
  void refusesNewerFormatVersion() {
    selectRun(3);
    summary[0] = 5;
    assertThatThrownBy(() -> fixture.simulation.await(open(fixture, file, summary)))
        .hasMessageContaining("format version 5, expected 1 to 4");
    List<ByteBuf> records = List.of(Unpooled.wrappedBuffer(new byte[] {7}));
    assertThatThrownBy(() -> fixture.simulation.await(fixture.store.replay(records)))
        .hasMessageContaining("format version 7, expected 1 to 6");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void detectsFlippedBitInEveryByte(int formatVersion) {
    selectRun(formatVersion);
    for (int offset = 0; offset < file.length; offset++) {
      byte[] damaged = file.clone();
      damaged[offset] ^= (byte) (1 << (offset % Byte.SIZE));
      assertThat(readAllSections(damaged, summary))
          .as("failures after a flip at offset %d", offset)
          .isNotEmpty()
          .allSatisfy(failure -> assertThat(failure).hasMessageContaining("wrong checksum"));
    }
  }

  /** A file with valid checksums and invalid contents may fail reads, but never the process. */
  @Property(tries = 6000, seed = "1", shrinking = ShrinkingMode.OFF)
  void survivesMalformedContents(@ForAll long seed) {
    Random random = new Random(seed);
    selectRun(seed % 2 == 0 ? 1 : 3);
    byte[] damagedFile = file.clone();
    byte[] damagedSummary = summary.clone();
    byte[] target = random.nextInt(10) == 0 ? damagedSummary : damagedFile;
    for (int count = random.nextInt(3); count >= 0; count--) {
      int value = random.nextBoolean() ? random.nextInt(3) - 1 : random.nextInt();
      target[random.nextInt(target.length)] = (byte) value;
    }
    for (int start = 0, end; start < file.length; start = end) {
      end = findSectionEnd(start);
      ByteBuffer.wrap(damagedFile).putInt(start, computeChecksum(damagedFile, start, end));
    }
    assertThat(readAllSections(damagedFile, damagedSummary))
        .allSatisfy(failure -> assertThat(failure.getMessage()).startsWith("run "));
  }

  private int findSectionEnd(int start) {
    int end = start + Integer.BYTES;
    while (computeChecksum(file, start, end) != ByteBuffer.wrap(file).getInt(start)) {
      end++;
    }
    return end;
  }

  private static int computeChecksum(byte[] bytes, int start, int end) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, start + Integer.BYTES, end - start - Integer.BYTES);
    return (int) checksum.getValue();
  }

  /** Returns the expected failures of all kinds of read. Any other failure fails the test. */
  private static List<IOException> readAllSections(byte[] file, byte[] summary) {
    StoreFixture fixture = createFixture();
    List<IOException> failures = new ArrayList<>();
    fixture.process.observe(
        open(fixture, file, summary),
        store -> {
          List<CompletableFuture<?>> reads = new ArrayList<>();
          EXPECTED_ROWS.keySet().stream()
              .sorted()
              .forEach(
                  key ->
                      reads.add(
                          store.get(
                              StoreFixture.createGetRequest(toBytes(key)).build(),
                              StoreFixture.CALLER)));
          reads.add(
              store.scan(
                  StoreFixture.createScanRequest(new byte[0], new byte[0], 100, 1 << 20),
                  StoreFixture.CALLER));
          reads.add(store.findSplitKey());
          reads.add(fixture.openRun(0).loadSample(Priority.BACKGROUND));
          reads.add(fixture.applyAsync(KEYED_INCREMENT.encode()));
          reads.forEach(read -> fixture.process.observe(read, value -> {}, failures::add));
          fixture.files.damagedFileIds.add(store.getRuns().get(0).getFile().getFileId());
        },
        failures::add);
    fixture.simulation.runFor(Duration.ofSeconds(3));
    return failures;
  }

  /** Prints the fixtures for the current format version. */
  public static void main(String[] arguments) {
    StoreFixture fixture = createFixture();
    fixture.apply(put("truck-1", "fuel", "full".repeat(40)));
    fixture.simulation.runFor(Duration.ofSeconds(1));
    fixture.apply(put("truck-1", "speed", "88"));
    fixture.apply(put("truck-2", "speed", "0"));
    fixture.apply(deleteRow("truck-3"));
    fixture.apply(append("log", "text", "first"));
    fixture.apply(append("log", "text", ",second"));
    fixture.apply(KEYED_INCREMENT);
    fixture.simulation.await(fixture.store.flush(toBytes("sessions")));
    // A repair rewrites the run with the codec of merges.
    fixture.files.damagedFileIds.add(fixture.store.getRuns().get(0).getFile().getFileId());
    fixture.simulation.runUntil(() -> fixture.getCount("repair.runs") == 1);
    HexFormat hex = HexFormat.of();
    printRun(fixture);
    System.out.println("# One redo record on each line.");
    fixture.redoRecords.forEach(
        record -> System.out.println(hex.formatHex(record.array(), 0, record.writerIndex())));
  }

  static void printRun(StoreFixture fixture) {
    HexFormat hex = HexFormat.of();
    RunInfo run = fixture.store.getRuns().get(0);
    System.out.println("# A run file, then its summary.");
    System.out.println(hex.formatHex(fixture.files.contents.get(run.getFile().getFileId())));
    System.out.println(hex.formatHex(run.getSummary().toByteArray()));
  }
}
