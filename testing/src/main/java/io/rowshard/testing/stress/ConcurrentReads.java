package io.rowshard.testing.stress;

import io.rowshard.client.RowshardClient;
import io.rowshard.testing.process.Waits;
import java.time.Duration;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.HdrHistogram.Histogram;

/** Clients that repeat an expensive read, and one more whose paced gets are timed. */
final class ConcurrentReads {
  private static final Duration OTHER_GET_INTERVAL = Duration.ofMillis(20);

  interface Read {
    void run(RowshardClient client, int clientIndex, int iterationIndex);
  }

  private ConcurrentReads() {}

  /** {@code otherGet} receives its client and the index of its iteration. */
  static void measureWithProbe(
      StressRun run, int readerCount, Read read, ObjIntConsumer<RowshardClient> otherGet) {
    List<RowshardClient> clients = run.connectClients(readerCount + 1);
    Histogram otherGetNanos = new Histogram(2);
    ClosedLoop.measureWithProbe(
        run,
        clients.size(),
        (clientIndex, iterationIndex) -> {
          RowshardClient client = clients.get(clientIndex);
          if (clientIndex < readerCount) {
            read.run(client, clientIndex, iterationIndex);
            return;
          }
          Waits.sleep(OTHER_GET_INTERVAL);
          long startNanos = System.nanoTime();
          try {
            otherGet.accept(client, iterationIndex);
          } finally {
            otherGetNanos.recordValue(System.nanoTime() - startNanos);
          }
        });
    run.addFigure("other_gets", otherGetNanos.getTotalCount());
    run.addLatencyFigures("other_get_", otherGetNanos);
  }
}
