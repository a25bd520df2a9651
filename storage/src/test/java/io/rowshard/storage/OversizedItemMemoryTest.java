package io.rowshard.storage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.proto.ChangeSpan;
import io.rowshard.protocol.proto.SourceProgress.CopyPoint;
import io.rowshard.protocol.proto.StatePage;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.EntryCursor;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The pools are those of a server with {@code memory=256MiB}, and each cell exceeds them. */
class OversizedItemMemoryTest {
  private final StoreFixture fixture =
      new StoreFixture(1, StorageConfig.forMemory((256 << 20) / 12));
  private final Set<MemoryPool> exceededPools = new HashSet<>();

  @Test
  void atMostOnePoolExceedsItsCapacity() {
    byte[] value = new byte[10_000_000];
    new Random(1).nextBytes(value);
    TestMutation put = TestMutation.put("row", "c", TestMutation.toText(value));
    RangeStore unflushedStore = fixture.store;
    fixture.apply(put);
    fixture.store = fixture.simulation.await(fixture.open(2, "", "", List.of()));
    fixture.apply(put);
    fixture.flush();

    CompletableFuture<Void> operations =
        CompletableFuture.allOf(fixture.getAsync("row"), unflushedStore.flush(new byte[0]));
    LongSummaryStatistics exceededPoolCounts = new LongSummaryStatistics();
    fixture.simulation.runUntil(
        () -> {
          exceededPoolCounts.accept(countExceededPools());
          return operations.isDone();
        });
    operations.join();

    assertThat(exceededPoolCounts.getMax()).as("pools above their capacity at once").isEqualTo(1);
  }

  @Test
  void flushProceedsWhileAClientDelaysItsNextPage() {
    String value = "v".repeat(8_000_000);
    fixture.apply(TestMutation.put("row", "a", value));
    fixture.apply(TestMutation.put("row", "b", value));
    StoreFixture.Columns firstPage =
        fixture.simulation.await(fixture.getPageAsync(StoreFixture.CALLER, "row", 0, 0));

    CompletableFuture<Void> flush = fixture.store.flush(new byte[0]);
    fixture.simulation.runFor(Duration.ofSeconds(1));
    assertThat(flush).isNotDone();
    fixture.simulation.runFor(Duration.ofSeconds(2));

    assertThat(flush).isCompleted();
    assertThat(fixture.simulation.await(fixture.readRemainingPages("row", firstPage)).keySet())
        .containsExactly("a", "b");
  }

  @Test
  void copiesForAStandbyWaitForTheMemoryOfALargeCell() {
    fixture.apply(TestMutation.put("row", "c", "v".repeat(8_000_000)));
    fixture.flush();
    MemoryPool pool = ((EngineContext) readField(fixture.engine, "context")).singlePageReads();
    MemoryPool.Reservation otherRead =
        pool.reserve(/* ownerId= */ 2, pool.getLimitBytes() - 100_000);
    ChangeSource source = requireNonNull(fixture.store.getChanges());
    List<CompletableFuture<StatePage>> pages =
        Stream.generate(
                () ->
                    source.readState(
                        ChangeSpan.getDefaultInstance(), CopyPoint.getDefaultInstance(), 1 << 20))
            .limit(3)
            .toList();

    fixture.simulation.runUntil(() -> pool.getWaitingCount() == 3);
    otherRead.release();
    fixture.simulation.runUntil(() -> pool.getUsedBytes() > 4 * 8_000_000);
    assertThat(pool.getWaitingCount()).isEqualTo(2);
    assertThat(pages)
        .allMatch(page -> fixture.simulation.await(page).getEntries().size() > 8_000_000);
    assertThat(pool.getUsedBytes()).isZero();
  }

  @Test
  void evaluatorRetainsNoCopyOfTheLastMutation() {
    fixture.apply(TestMutation.put("row", "c", "v".repeat(2_000_000)));
    fixture.flush();

    fixture.apply(TestMutation.append("row", "c", "suffix"));

    Object evaluator = readField(fixture.engine, "evaluator");
    Object record = readField(evaluator, "record");
    assertThat(((ColumnLookup) readField(evaluator, "row")).sumValueBytes()).isZero();
    assertThat(((ByteBuilder) readField(record, "bytes")).getArray().length).isZero();
    assertThat(((EntryCursor) readField(record, "entries")).getValue().getArray().length).isZero();
  }

  /** A pool counts until it is empty, because an item that yields its excess keeps its cell. */
  private long countExceededPools() {
    EngineContext context = (EngineContext) readField(fixture.engine, "context");
    for (MemoryPool pool :
        List.of(context.multiPageReads(), context.flushedRows(), context.mergedRows())) {
      long reservedBytes = pool.getUsedBytes();
      if (reservedBytes > pool.getLimitBytes()) {
        exceededPools.add(pool);
      } else if (reservedBytes == 0) {
        exceededPools.remove(pool);
      }
    }
    return exceededPools.size();
  }

  private static Object readField(Object instance, String name) {
    try {
      Field field = instance.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(instance);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read the field " + name, e);
    }
  }
}
