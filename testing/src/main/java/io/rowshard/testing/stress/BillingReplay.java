package io.rowshard.testing.stress;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowWriter;
import io.rowshard.client.RowshardClient;
import io.rowshard.testing.process.Waits;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Eight clients each send 150,000 increments with idempotency keys, all at once, to random ones of
 * 16 million stored counters. Nearly every increment must first read its counter from a run.
 */
final class BillingReplay {
  private static final String TABLE = "billing";
  private static final String COLUMN = "cents";
  private static final int COUNTER_COUNT = 16_000_000;
  private static final int RANGE_COUNT = 32;
  private static final int CLIENT_COUNT = 8;
  private static final int COUNTERS_PER_CLIENT = COUNTER_COUNT / CLIENT_COUNT;
  private static final int EVENTS_PER_CLIENT = 150_000;
  private static final int PUTS_PER_FLUSH = 20_000;

  /** The figures that show the cost of the replay, with the counter of each. */
  private static final ImmutableMap<String, String> METRICS =
      ImmutableMap.of(
          "node_cpu_s",
          "process.cpu.seconds",
          "load_rounds",
          "rowshard.storage.loads",
          "run_reads",
          "rowshard.storage.run.reads",
          "run_read_bytes",
          "rowshard.storage.run.read.bytes");

  private BillingReplay() {}

  static void replayEvents(StressRun run) {
    List<byte[]> splitKeys =
        IntStream.range(1, RANGE_COUNT)
            .mapToObj(index -> getRowKey(index * (COUNTER_COUNT / RANGE_COUNT)))
            .toList();
    run.getAdmin().createTable(TABLE, splitKeys);
    List<RowshardClient> clients = run.connectClients(CLIENT_COUNT);
    StressRun.runInParallel(CLIENT_COUNT, index -> storeCounters(clients.get(index), index));
    Waits.retryUntilSuccess("the table is flushed", () -> run.getAdmin().flushTable(TABLE));

    CounterTracker tracker = new CounterTracker(run, COUNTER_COUNT);
    Map<String, Long> initialValues =
        ImmutableMap.copyOf(Maps.transformValues(METRICS, run::sumMetric));
    run.measureWithProbe(
        () -> {
          StressRun.runInParallel(
              CLIENT_COUNT, index -> sendEvents(clients.get(index), index, tracker));
          tracker.addFigures("");
        });
    METRICS.forEach(
        (figure, metric) ->
            run.addFigure(figure, run.sumMetric(metric) - initialValues.getOrDefault(figure, 0L)));

    StressRun.runInParallel(
        CLIENT_COUNT, index -> verifyCounters(run, clients.get(index), index, tracker));
  }

  /** Sets each counter of this client's share to its index. */
  private static void storeCounters(RowshardClient client, int clientIndex) {
    for (int offset = 0; offset < COUNTERS_PER_CLIENT; offset += PUTS_PER_FLUSH) {
      int firstIndex = clientIndex * COUNTERS_PER_CLIENT + offset;
      Waits.retryUntilSuccess("the counters are stored", () -> putAndFlush(client, firstIndex));
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Closing the writer reports every failure.
  private static void putAndFlush(RowshardClient client, int firstIndex) {
    try (RowWriter writer = client.createWriter()) {
      for (int index = firstIndex; index < firstIndex + PUTS_PER_FLUSH; index++) {
        writer.write(new Put(TABLE, getRowKey(index)).add(COLUMN, Longs.toByteArray(index)));
      }
    }
  }

  private static void sendEvents(RowshardClient client, int clientIndex, CounterTracker tracker) {
    SplittableRandom random = new SplittableRandom(clientIndex);
    for (int eventIndex = 0; eventIndex < EVENTS_PER_CLIENT; eventIndex++) {
      int counterIndex = random.nextInt(COUNTER_COUNT);
      byte[] eventId = ("event-" + clientIndex + "-" + eventIndex).getBytes(US_ASCII);
      Increment increment =
          new Increment(TABLE, getRowKey(counterIndex)).add(COLUMN, 1).idempotencyKey(eventId);
      tracker.trackIncrement(counterIndex, COLUMN, client.write(increment));
    }
  }

  private static void verifyCounters(
      StressRun run, RowshardClient client, int clientIndex, CounterTracker tracker) {
    int index = clientIndex * COUNTERS_PER_CLIENT;
    int endIndex = index + COUNTERS_PER_CLIENT;
    try (RowScanner rows = client.scan(TABLE, getRowKey(index), getRowKey(endIndex))) {
      for (Row row : rows) {
        if (!Arrays.equals(row.getKey(), getRowKey(index))) {
          break;
        }
        tracker.verifyCounter(index, index, row.getLong(COLUMN));
        index++;
      }
    }
    if (index != endIndex) {
      run.reportWrongAnswer("the scan does not continue with counter %d", index);
    }
  }

  /** Returns keys of one length, which sort by index. */
  private static byte[] getRowKey(int counterIndex) {
    return ("account-" + (100_000_000 + counterIndex)).getBytes(US_ASCII);
  }
}
