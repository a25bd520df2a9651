package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.append;
import static io.rowshard.storage.TestMutation.encodeLong;
import static io.rowshard.storage.TestMutation.increment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Measures the CPU time of one mutation of a random column, by the width of its row. Run it with
 * the module's test classpath. The optional argument is the number of mutations for each figure.
 */
final class WideRowBenchmark {
  private static final String ROW_KEY = "row";
  private static final int COLD_MUTATION_COUNT = 200;

  private final Random random = new Random(1);
  private final int columnCount;
  private final int mutationCount;

  private WideRowBenchmark(int columnCount, int mutationCount) {
    this.columnCount = columnCount;
    this.mutationCount = mutationCount;
  }

  public static void main(String[] arguments) {
    int mutationCount = arguments.length == 0 ? 200_000 : Integer.parseInt(arguments[0]);
    for (String round : List.of("Warm-up", "Warm-up", "Measurement")) {
      System.out.println(round);
      for (int columnCount : List.of(10, 1_440, 100_000)) {
        new WideRowBenchmark(columnCount, mutationCount).printFigures();
      }
    }
  }

  private void printFigures() {
    IntFunction<TestMutation> increment = index -> increment(ROW_KEY, chooseColumn(), 1);
    System.out.printf(
        "  %d columns, us: put %.2f, increment %.2f, keyed %.2f, append %.2f, after a flush %.2f; %s%n",
        columnCount,
        measureMicros(false, index -> TestMutation.put(ROW_KEY, chooseColumn(), encodeLong(index))),
        measureMicros(false, increment),
        measureMicros(false, index -> increment.apply(index).withIdempotencyKey("event" + index)),
        measureMicros(false, index -> append(ROW_KEY, chooseColumn(), "suffix")),
        measureMicros(true, increment),
        measureColdIncrements());
  }

  private String chooseColumn() {
    return "minute-" + random.nextInt(columnCount);
  }

  private StoreFixture createRow(boolean isFlushed) {
    StoreFixture fixture = new StoreFixture(1, StorageConfig.forMemory(150 << 20));
    TreeMap<String, String> cells = new TreeMap<>();
    IntStream.range(0, columnCount)
        .forEach(index -> cells.put("minute-" + index, encodeLong(index)));
    fixture.apply(new TestMutation(MutationType.PUT, ROW_KEY, cells, ""));
    if (isFlushed) {
      fixture.flush();
    }
    return fixture;
  }

  private double measureMicros(boolean isFlushed, IntFunction<TestMutation> generator) {
    StoreFixture fixture = createRow(isFlushed);
    List<MutationView> mutations =
        IntStream.range(0, mutationCount).mapToObj(generator).map(TestMutation::encode).toList();
    ByteBuf redo = Unpooled.buffer();
    long startNanos = readCpuNanos();
    for (MutationView mutation : mutations) {
      if (fixture.store.apply(mutation, redo.clear(), Integer.MAX_VALUE)
          instanceof RangeStore.Result.NeedsLoad) {
        fixture.simulation.await(fixture.applyAsync(mutation));
      }
    }
    return (readCpuNanos() - startNanos) / 1e3 / mutationCount;
  }

  /** Reopens the range before each increment, so that even its indexes must be read. */
  private String measureColdIncrements() {
    StoreFixture fixture = createRow(true);
    long startNanos = readCpuNanos();
    for (int count = 0; count < COLD_MUTATION_COUNT; count++) {
      fixture.reopen(1, "", "");
      fixture.apply(increment(ROW_KEY, chooseColumn(), 1));
    }
    return "uncached: %.0f us and %d bytes read"
        .formatted(
            (readCpuNanos() - startNanos) / 1e3 / COLD_MUTATION_COUNT,
            fixture.files.readBytes / COLD_MUTATION_COUNT);
  }

  private static long readCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
