package io.rowshard.storage;

import static io.rowshard.protocol.Limits.MAX_EVALUATED_COLUMN_COUNT;
import static io.rowshard.protocol.client.MutationView.NO_TIMESTAMP;
import static io.rowshard.storage.TestMutation.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.client.CompoundMutation;
import io.rowshard.protocol.client.CompoundMutation.Kind;
import io.rowshard.protocol.client.CompoundMutation.Step;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.storage.RangeStore.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which columns count toward the limits of a range delete, and what its listing may answer. */
class ColumnRangeDeleteTest {
  private static final String ROW = "row";
  private static final int NAME_BYTES = 6;

  /** The load memory is that of a server with 256 MiB. */
  private final StoreFixture fixture =
      new StoreFixture(1, StorageConfig.builder(0).loadBytes((256 << 20) / 48).build());

  @AfterEach
  void assertNoLeak() {
    fixture.closeAndAssertNoLeak();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void overwrittenColumnsCountOnceAndDeletedOnesNever(boolean isFlushed) {
    putColumns(ROW, MAX_EVALUATED_COLUMN_COUNT + 10, NAME_BYTES, isFlushed);
    putColumns(ROW, 100, NAME_BYTES, false);

    assertThat(deleteColumnsBelow(9)).isInstanceOf(Result.Applied.class);
    assertThat(fixture.apply(createDelete(ROW, ""))).isInstanceOf(Result.Rejected.class);
    assertThat(deleteColumnsBelow(10)).isInstanceOf(Result.Applied.class);
    assertThat(fixture.apply(createDelete(ROW, ""))).isInstanceOf(Result.Applied.class);

    assertThat(fixture.get(ROW)).isEmpty();
  }

  @Test
  void expiredColumnsOfAMemtableDoNotCount() {
    fixture.setExpiry(Duration.ofSeconds(5), Duration.ofDays(1));
    putColumns(ROW, MAX_EVALUATED_COLUMN_COUNT + 1, NAME_BYTES, false);
    fixture.simulation.runFor(Duration.ofSeconds(10));
    putColumns(ROW, 1, NAME_BYTES, false);

    assertThat(fixture.apply(createDelete(ROW, ""))).isInstanceOf(Result.Applied.class);
    assertThat(fixture.get(ROW)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void limitOnNameBytesDoesNotDependOnFlushes(boolean isFlushed) {
    int nameBytes = Limits.MAX_COLUMN_NAME_BYTES;
    int columnCount = Limits.MAX_MUTATION_BYTES / nameBytes + 1;
    putColumns(ROW, columnCount, nameBytes, isFlushed);

    assertThat(fixture.apply(createDelete(ROW, "")))
        .isInstanceOfSatisfying(
            Result.Rejected.class,
            rejected -> assertThat(rejected.reason()).contains("names exceed the 16777216 bytes"));
    assertThat(deleteColumnsBelow(columnCount - 100)).isInstanceOf(Result.Applied.class);

    assertThat(fixture.get(ROW)).hasSize(100);
  }

  @Test
  void oversizedListingDoesNotRejectALaterDelete() {
    putColumns(ROW, MAX_EVALUATED_COLUMN_COUNT + 1, NAME_BYTES, true);
    MutationView laterDelete = createDelete(ROW, "").encode();
    laterDelete
        .getBuffer()
        .setLong(MutationView.DEADLINE_OFFSET, laterDelete.getDeadlineMillis() + 1);
    laterDelete.wrap(laterDelete.getBuffer(), 0);

    try (RangeStore.Load load = startListing()) {
      fixture.simulation.await(load.getCompletion());
      assertThat(fixture.apply(createDelete(ROW, ""))).isInstanceOf(Result.Rejected.class);
      fixture.apply(new TestMutation(MutationType.DELETE, ROW, createCells(1, NAME_BYTES), ""));

      assertThat(fixture.tryApply(laterDelete)).isInstanceOf(Result.NeedsLoad.class);
    }
    assertThat(fixture.apply(createDelete(ROW, ""))).isInstanceOf(Result.Applied.class);
  }

  @Test
  void listingDoesNotHideADeleteMarker() {
    putColumns(ROW, 1, NAME_BYTES, false);
    applyWithMarkers(new Step(Kind.DELETE, 10, toBytes("marked"), new byte[0]));
    fixture.flush();

    try (RangeStore.Load load = startListing()) {
      fixture.simulation.await(load.getCompletion());
      applyWithMarkers(new Step(Kind.PUT, 9, toBytes("marked"), new byte[1]));
    }

    assertThat(fixture.get(ROW)).containsOnlyKeys(formatName(0));
  }

  @ParameterizedTest
  @ValueSource(ints = {450, 3_000})
  void batchOfDeletesReadsEachWideRowAboutOnce(int columnCount) {
    List<MutationView> deletes = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      putColumns(formatName(index), columnCount, NAME_BYTES, false);
      deletes.add(createDelete(formatName(index), "").encode());
    }
    fixture.flush();

    fixture.simulation.await(
        fixture.applyBatch(fixture.store, TestMutation.createBatch(deletes), new ArrayList<>()));

    assertThat(fixture.getCount("loads")).isLessThan(deletes.size() / 2);
    assertThat(fixture.files.readBytes).isLessThan(3 * fixture.store.getStoredBytes());
    assertThat(fixture.scanAll()).isEmpty();
  }

  private RangeStore.Load startListing() {
    return fixture.store.startLoad(
        TestMutation.createBatch(List.of(createDelete(ROW, "").encode())));
  }

  private void applyWithMarkers(Step step) {
    fixture.apply(
        TestMutation.of(ROW, new CompoundMutation(null, List.of(step), false, true, false)));
  }

  private Result deleteColumnsBelow(int endIndex) {
    return fixture.apply(createDelete(ROW, formatName(endIndex)));
  }

  private static TestMutation createDelete(String rowKey, String end) {
    Step step = new Step(Kind.DELETE_RANGE, NO_TIMESTAMP, new byte[0], toBytes(end));
    return TestMutation.of(rowKey, new CompoundMutation(null, List.of(step), false));
  }

  private void putColumns(String rowKey, int columnCount, int nameBytes, boolean isFlushed) {
    fixture.apply(
        new TestMutation(MutationType.PUT, rowKey, createCells(columnCount, nameBytes), ""));
    if (isFlushed) {
      fixture.flush();
    }
  }

  private static SortedMap<String, String> createCells(int columnCount, int nameBytes) {
    TreeMap<String, String> cells = new TreeMap<>();
    for (int index = 0; index < columnCount; index++) {
      cells.put(Strings.padEnd(formatName(index), nameBytes, 'x'), "");
    }
    return cells;
  }

  private static String formatName(int index) {
    return Integer.toString(100_000 + index);
  }
}
