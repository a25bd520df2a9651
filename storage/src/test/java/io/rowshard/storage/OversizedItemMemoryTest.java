package io.rowshard.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The pools are those of a server with {@code memory=256MiB}, and each cell exceeds them. */
class OversizedItemMemoryTest {
  private final StoreFixture fixture =
      new StoreFixture(1, StorageConfig.forMemory((256 << 20) / 12));

  @Test
  @ExpectedToFail(
      value = "An item that exceeds its pool runs alone only within that pool",
      withExceptions = AssertionError.class)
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

  private long countExceededPools() {
    EngineContext context = (EngineContext) readField(fixture.engine, "context");
    return Stream.of(context.multiPageReads(), context.flushedRows(), context.mergedRows())
        .filter(
            pool ->
                (Long) readField(pool, "reservedBytes") > (Long) readField(pool, "capacityBytes"))
        .count();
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
