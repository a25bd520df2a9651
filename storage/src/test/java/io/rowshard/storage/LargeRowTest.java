package io.rowshard.storage;

import static io.rowshard.storage.StoreFixture.CALLER;
import static io.rowshard.storage.TestMutation.deleteRow;
import static io.rowshard.storage.TestMutation.increment;
import static io.rowshard.storage.TestMutation.put;
import static io.rowshard.storage.TestMutation.toText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.client.ColumnPage;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.proto.CellSelection;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.storage.StoreFixture.Columns;
import io.rowshard.storage.entry.Version;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Rows that are stored as fragments and read in pages, at production sizes. */
class LargeRowTest {
  private static final String ROW = "row";
  private static final StorageConfig CONFIG = StorageConfig.forMemory(8 << 20);
  private static final int COLUMN_COUNT = 1_000;
  private static final int VALUE_BYTES = 7_000;

  private final StoreFixture fixture = new StoreFixture(1, CONFIG);
  private final Random random = new Random(1);
  private final Map<String, String> expected = new TreeMap<>();

  @AfterEach
  void assertNoLeak() {
    fixture.closeAndAssertNoLeak();
  }

  private void putRandomValue(String column, int valueBytes) {
    byte[] value = new byte[valueBytes];
    random.nextBytes(value);
    expected.put(column, toText(value));
    fixture.apply(put(ROW, column, toText(value)));
  }

  private void deleteColumn(String column) {
    expected.remove(column);
    fixture.apply(
        new TestMutation(MutationType.DELETE, ROW, new TreeMap<>(Map.of(column, "")), ""));
  }

  /** Writes a row of four pages, whose consecutive columns are in different runs. */
  private void writeInterleavedRuns(int runCount) {
    for (int run = 0; run < runCount; run++) {
      for (int column = run; column < COLUMN_COUNT; column += runCount) {
        putRandomValue("c%03d".formatted(column), VALUE_BYTES);
      }
      fixture.flush();
    }
  }

  private Columns readPage(PeerIdentity caller, String rowKey, long readId, int pageIndex) {
    return fixture.simulation.await(fixture.getPageAsync(caller, rowKey, readId, pageIndex));
  }

  private Columns readFirstPage() {
    return readPage(CALLER, ROW, ColumnPage.NO_READ_ID, 0);
  }

  /** Compares without AssertJ, whose description of a failure would take gigabytes. */
  private static void assertSameCells(Map<String, String> actual, Map<String, String> cells) {
    assertThat(actual.keySet()).isEqualTo(cells.keySet());
    assertThat(actual.equals(cells)).as("the values are equal").isTrue();
  }

  @Test
  void pagesHoldNoOverwrittenDeletedOrExpiredCell() {
    fixture.setExpiry(Duration.ofMinutes(10), Duration.ofMinutes(10));
    fixture.apply(put(ROW, "expired", "secret"));
    fixture.simulation.runFor(Duration.ofMinutes(6));
    writeInterleavedRuns(3);
    deleteColumn("c001");
    putRandomValue("c500", 1);
    fixture.flush();
    deleteColumn("c998");
    putRandomValue("c501", 1);
    fixture.simulation.runFor(Duration.ofMinutes(6));

    // The fixture concatenates the pages, and discards nothing.
    assertSameCells(fixture.get(ROW), expected);
    assertSameCells(fixture.scanAll().get(ROW), expected);
  }

  @Test
  void readsEachStoredByteOnceInBoundedPages() {
    writeInterleavedRuns(9);
    fixture.files.readBytes = 0;

    assertSameCells(fixture.get(ROW), expected);

    assertThat(fixture.files.readBytes).isLessThanOrEqualTo(fixture.store.getStoredBytes());
    int cellBytes = Version.CELL_HEADER_BYTES + Long.BYTES + "c000".length() + VALUE_BYTES;
    assertThat(readFirstPage().cells().keySet()).hasSize(CONFIG.rowPageBytes() / cellBytes + 1);
  }

  @Test
  void selectionReadsOnlyItsFragments() {
    writeInterleavedRuns(1);
    fixture.files.readBytes = 0;
    CellSelection.Builder selection =
        CellSelection.newBuilder()
            .setColumns(
                StoreFixture.encodeBounds(
                    Stream.of("c010", "c011", "c900", "c901")
                        .map(ByteString::copyFromUtf8)
                        .toList()));
    expected.keySet().retainAll(List.of("c010", "c900"));

    assertSameCells(fixture.simulation.await(fixture.getAsync(ROW, selection.build())), expected);

    assertThat(fixture.files.readBytes).isLessThan(8L * CONFIG.blockBytes());
  }

  @Test
  void timeRangeReadsNoOlderRun() {
    writeInterleavedRuns(2);
    fixture.simulation.runFor(Duration.ofSeconds(1));
    expected.clear();
    CellSelection selection =
        CellSelection.newBuilder().setStartMillis(fixture.process.getWallClockMillis()).build();
    putRandomValue("recent", 10);
    fixture.files.readBytes = 0;

    assertSameCells(fixture.simulation.await(fixture.getAsync(ROW, selection)), expected);

    assertThat(fixture.files.readBytes).isZero();
  }

  @Test
  void doesNotReadOverwrittenLargeCell() {
    putRandomValue("large", 1 << 20);
    putRandomValue("small", 10);
    fixture.flush();
    putRandomValue("large", 10);

    assertSameCells(fixture.get(ROW), expected);

    assertThat(fixture.files.readBytes).isLessThan(1_000);
  }

  @Test
  void incrementReadsOneFragment() {
    fixture.apply(increment(ROW, "c500-counter", 5));
    writeInterleavedRuns(1);
    fixture.reopen(1, "", "");

    fixture.apply(increment(ROW, "c500-counter", 2));

    assertThat(fixture.files.readBytes).isLessThan(4L * CONFIG.blockBytes());
    assertThat(fixture.get(ROW).get("c500-counter")).isEqualTo(TestMutation.encodeLong(7));
  }

  @Test
  void keepsSnapshotAndItsFilesAcrossWritesFlushesAndCompaction() {
    writeInterleavedRuns(9);
    putRandomValue("c999", CONFIG.getLargeEntryBytes());
    Map<String, String> snapshot = new TreeMap<>(expected);
    List<FileInfo> files = fixture.store.getRuns().stream().map(RunInfo::getFile).toList();
    CompletableFuture<Columns> first = fixture.getPageAsync(CALLER, ROW, ColumnPage.NO_READ_ID, 0);

    deleteColumn("c900");
    putRandomValue("c999", 1);
    fixture.flush();
    fixture.compact();

    assertThat(fixture.store.getRuns()).hasSize(1);
    assertThat(fixture.engine.getMemtableBytes()).isZero();
    assertThat(fixture.store.getPinnedFiles()).containsExactlyInAnyOrderElementsOf(files);
    assertSameCells(
        fixture.simulation.await(fixture.readRemainingPages(ROW, first.join())), snapshot);
    assertThat(fixture.store.getPinnedFiles()).isEmpty();
    assertSameCells(fixture.get(ROW), expected);
  }

  @Test
  void repeatedPageIsEqualAndDoesNotExtendTheRead() {
    writeInterleavedRuns(9);
    long readId = readFirstPage().readId();
    Columns second = readPage(CALLER, ROW, readId, 1);
    fixture.apply(deleteRow(ROW));
    fixture.flush();

    fixture.simulation.runFor(Duration.ofNanos(RangeStore.READ_IDLE_TIMEOUT_NANOS).minusSeconds(1));
    assertSameCells(readPage(CALLER, ROW, readId, 1).cells(), second.cells());
    assertThat(fixture.store.getPinnedFiles()).isNotEmpty();

    fixture.simulation.runFor(Duration.ofSeconds(2));
    assertThat(fixture.store.getPinnedFiles()).isEmpty();
    assertThat(readPage(CALLER, ROW, readId, 2).cells().keySet()).isEmpty();
  }

  @Test
  void snapshotServesOnlyItsCallerRowAndNextPage() {
    writeInterleavedRuns(1);
    long readId = readFirstPage().readId();
    fixture.apply(deleteRow(ROW));
    Columns absent = new Columns(ColumnPage.NO_READ_ID, 0, new TreeMap<>());

    assertThat(readPage(new PeerIdentity(CALLER.role(), "other"), ROW, readId, 1))
        .isEqualTo(absent);
    assertThat(readPage(CALLER, "other", readId, 1)).isEqualTo(absent);
    assertThat(readPage(CALLER, ROW, readId + 1, 1)).isEqualTo(absent);
    assertThat(readPage(CALLER, ROW, readId, 2)).isEqualTo(absent);
    assertThat(readPage(CALLER, ROW, readId, -1)).isEqualTo(absent);
    assertThat(readPage(CALLER, ROW, readId, 1).index()).isEqualTo(1);
  }

  /** The memory for reads of several pages holds one read of this row. */
  @Test
  void abandonedReadDelaysOnlyOtherPagedReadsAndOnlyBriefly() {
    writeInterleavedRuns(1);
    fixture.apply(put("one-page", "c", "x".repeat(1 << 20)));
    readFirstPage();

    CompletableFuture<Map<String, String>> paged = fixture.getAsync(ROW);
    CompletableFuture<?> onePage = fixture.getAsync("one-page");
    fixture.simulation.runFor(Duration.ofSeconds(1));
    assertThat(onePage).isCompleted();
    assertThat(paged.isCompletedExceptionally()).isTrue();

    fixture.simulation.runFor(Duration.ofNanos(PagedRowRead.CONTENDED_IDLE_TIMEOUT_NANOS));
    assertSameCells(fixture.get(ROW), expected);
  }

  @Test
  void renewedReadKeepsItsMemoryWhileOthersWait() {
    writeInterleavedRuns(1);
    long readId = readFirstPage().readId();

    for (int second = 0; second < 5; second++) {
      CompletableFuture<?> waiting = fixture.getAsync(ROW);
      fixture.simulation.runFor(Duration.ofSeconds(1));
      assertThat(waiting).isCompletedExceptionally();
      fixture.store.renewRead(readId);
    }

    assertThat(readPage(CALLER, ROW, readId, 1).index()).isEqualTo(1);
  }

  @Test
  void fastClientReadsWithinItsTimeoutWhileASlowOneReceivesAPage() {
    writeInterleavedRuns(1);
    long slowReadId = readFirstPage().readId();
    boolean hasRead = false;

    for (int second = 0; second < 30 && !hasRead; second++) {
      CompletableFuture<?> attempt = fixture.getAsync(ROW);
      fixture.simulation.runFor(Duration.ofSeconds(1));
      if (attempt.isCompletedExceptionally()) {
        assertThatThrownBy(attempt::join).hasMessageContaining("reads of large rows hold");
      }
      hasRead = attempt.isDone() && !attempt.isCompletedExceptionally();
      fixture.store.renewRead(slowReadId);
    }

    assertThat(hasRead).as("a read has succeeded within 30 s").isTrue();
    assertThat(readPage(CALLER, ROW, slowReadId, 1).index()).isEqualTo(1);
  }

  @Test
  void slowClientNeedsNoRestartWhileOthersWait() {
    writeInterleavedRuns(1);

    assertReadOutlastsWaitingReads(readFirstPage().readId());
  }

  private void assertReadOutlastsWaitingReads(long readId) {
    for (int second = 0; second < 5; second++) {
      var unused = fixture.getAsync(ROW);
      fixture.simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(readPage(CALLER, ROW, readId, 1).index()).isEqualTo(1);
  }

  @Test
  void suspendedReadKeepsItsSnapshotAcrossARefusalAndACompaction() {
    writeInterleavedRuns(9);
    deleteColumn("c800");
    Map<String, String> snapshot = new TreeMap<>(expected);
    Columns first = readFirstPage();
    long otherReadId = displaceIdleRead();
    CompletableFuture<?> refused = fixture.getPageAsync(CALLER, ROW, first.readId(), 1);
    fixture.simulation.runFor(Duration.ofSeconds(1));
    assertThat(refused).isCompletedExceptionally();
    fixture.store.cancelRead(otherReadId, CALLER);

    deleteColumn("c900");
    putRandomValue("c800", 1);
    fixture.flush();
    fixture.compact();

    assertSameCells(fixture.simulation.await(fixture.readRemainingPages(ROW, first)), snapshot);
    assertThat(fixture.store.getPinnedFiles()).isEmpty();
  }

  @Test
  void suspendedReadUsesAMemtableOnlyUntilItsFlush() {
    writeInterleavedRuns(1);
    putRandomValue("c500", CONFIG.getLargeEntryBytes());
    String value = expected.get("c500");
    long readId = readFirstPage().readId();
    fixture.store.cancelRead(displaceIdleRead(), CALLER);
    putRandomValue("c500", 1);
    assertThat(readPage(CALLER, ROW, readId, 1).cells().get("c500").equals(value)).isTrue();

    fixture.store.cancelRead(displaceIdleRead(), CALLER);
    fixture.flush();

    assertThat(fixture.engine.getMemtableBytes()).isZero();
    assertThat(readPage(CALLER, ROW, readId, 2).index()).isZero();
  }

  /** Starts a read in the memory of the only open one, and returns its ID. */
  private long displaceIdleRead() {
    fixture.simulation.runFor(Duration.ofNanos(PagedRowRead.CONTENDED_IDLE_TIMEOUT_NANOS));
    return readFirstPage().readId();
  }

  @Test
  void cancellationByItsCallerFreesMemoryOfRead() {
    writeInterleavedRuns(1);
    long readId = readFirstPage().readId();

    fixture.store.cancelRead(readId, new PeerIdentity(CALLER.role(), "other"));
    assertThat(readPage(CALLER, ROW, readId, 1).index()).isEqualTo(1);
    fixture.store.cancelRead(readId, CALLER);

    assertSameCells(fixture.get(ROW), expected);
  }

  /** A read that outwaited an abandoned one would probably have been abandoned too. */
  @Test
  void refusesPagedReadsThatGetNoMemory() {
    writeInterleavedRuns(1);
    List<CompletableFuture<Integer>> reads =
        Stream.generate(
                () ->
                    fixture
                        .getPageAsync(CALLER, ROW, ColumnPage.NO_READ_ID, 0)
                        .thenApply(Columns::index))
            .limit(100)
            .toList();

    fixture.simulation.runFor(Duration.ofSeconds(4));

    assertThat(reads)
        .allMatch(CompletableFuture::isDone)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .hasSize(99);
  }

  @Test
  void readersOfOneRangeDoNotDisplaceThoseOfAnother() {
    putRandomValue("c", 1 << 20);
    fixture.flush();
    RangeStore other = fixture.simulation.await(fixture.open(2, "", "", fixture.store.getRuns()));
    assertSameCells(fixture.get(ROW), expected); // Later reads find the indexes in the cache.
    List<CompletableFuture<Map<String, String>>> reads =
        Stream.generate(() -> fixture.getAsync(ROW)).limit(100).toList();

    fixture
        .simulation
        .await(other.get(StoreFixture.createGetRequest(TestMutation.toBytes(ROW)).build(), CALLER))
        .release();

    assertThat(reads).as("the earlier reads of the busy range").anyMatch(read -> !read.isDone());
    other.close();
  }

  @Test
  void compactsRowOfAnySize() {
    for (int index = 0; index < 10; index++) {
      fixture.apply(put(ROW, "c" + index, "x".repeat(Limits.MAX_CELL_BYTES)));
      fixture.apply(put("small", "c", "v" + index));
      fixture.flush();
    }

    fixture.compact();

    assertThat(fixture.store.getRuns()).hasSize(1);
    assertThat(fixture.get("small")).isEqualTo(Map.of("c", "v9"));
    assertThat(fixture.get(ROW).values().stream().map(String::length))
        .hasSize(10)
        .containsOnly(Limits.MAX_CELL_BYTES);
  }

  @Test
  void splitCountsFragments() {
    fixture.apply(put("a", "c", "value"));
    writeInterleavedRuns(1);
    long storedBytes = fixture.store.getStoredBytes();

    fixture.reopen(2, ROW, "");
    fixture.simulation.runFor(Duration.ofSeconds(1));

    assertThat(fixture.store.getStoredBytes()).isBetween(storedBytes * 99 / 100, storedBytes);
  }
}
