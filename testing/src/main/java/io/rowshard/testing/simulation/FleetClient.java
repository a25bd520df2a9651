package io.rowshard.testing.simulation;

import com.google.common.primitives.Longs;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.Put;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A client with production settings that puts small rows into one table. */
final class FleetClient {
  private static final Duration LINGER = Duration.ofMillis(200);
  private static final byte[] VALUE = new byte[16];

  private final SimulatedProcess process;
  private final ClientCore core;
  private final String table;

  FleetClient(SimulatedMachine machine, List<Node> bootstrapServers, String table) {
    this.process = machine.startProcess();
    this.core =
        SimulatedCluster.createClient(
            process,
            bootstrapServers,
            ClientConfig.builder().linger(LINGER),
            ClientTuning.defaults());
    this.table = table;
  }

  SimulatedMachine getMachine() {
    return process.getMachine();
  }

  String getTable() {
    return table;
  }

  long getLocationRequestCount() {
    return core.getMetrics().getLocationRequestCount();
  }

  /** Writes a row after {@code delayNanos}, and returns the time from then until it is saved. */
  CompletableFuture<Duration> writeRow(long key, long delayNanos) {
    long startNanos = process.getMonotonicNanos() + delayNanos;
    CompletableFuture<Void> start = new CompletableFuture<>();
    process.schedule(delayNanos, () -> start.complete(null));
    return start
        .thenCompose(due -> core.write(new Put(table, Longs.toByteArray(key)).add("v", VALUE)))
        .thenApply(saved -> Duration.ofNanos(process.getMonotonicNanos() - startNanos));
  }
}
