package io.rowshard.testing.simulation;

import com.google.common.base.Suppliers;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.client.Row;
import io.rowshard.client.RowPage;
import io.rowshard.client.StartPosition;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.protocol.Feature;
import io.rowshard.testing.history.ChangeChecker;
import io.rowshard.testing.history.Choices;
import io.rowshard.testing.history.WorkloadConfig;
import io.rowshard.testing.simulation.workload.WorkloadContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a seed's tables change streams, some before the load and some during the faults. Consumers
 * start at every position, and {@link ChangeChecker} checks what they have committed.
 */
final class StreamWorkload {
  private static final Duration LONG_RETENTION = Duration.ofHours(24);

  /** The other tables are purged, expire or are replaced, so they only record their changes. */
  private static final String MIXED_TABLE = "mixed";

  private final SimulatedCluster cluster;
  private final WorkloadContext context;
  private final Choices choices;
  private final WorkloadConfig workload;
  private final List<SimulatedClient> clients;

  /** A short one lets ranges merge, and cursors expire. */
  private final Duration retention;

  private final ListMultimap<String, StreamConsumer> consumersByTable = LinkedListMultimap.create();
  private final Supplier<ClientCore> verifier;
  private boolean isStopped;

  StreamWorkload(
      SimulatedCluster cluster,
      WorkloadContext context,
      WorkloadConfig workload,
      List<SimulatedClient> clients) {
    this.cluster = cluster;
    this.context = context;
    this.workload = workload;
    this.clients = clients;
    choices = context.choices();
    verifier = Suppliers.memoize(() -> cluster.addDefaultClient("stream-verifier"));
    retention = choices.isChosen(0.35) ? choices.chooseDuration(1_000, 10_000) : LONG_RETENTION;
  }

  /** Must precede the first write. */
  void startStreams() {
    CommittedMetadata metadata = cluster.getMetadata();
    for (String table :
        metadata.getRanges().stream().map(metadata::getTableName).distinct().toList()) {
      if (cluster.isEnabled(Feature.CHANGE_STREAMS) && choices.isChosen(0.7)) {
        context.simulation().await(context.admin().enableChangeStream(table, retention));
        if (isChecked(table)) {
          context.simulation().runUntil(addConsumer(table, StartPosition.EARLIEST)::hasCursor);
          scheduleLateConsumers(table);
        }
      } else if (isChecked(table)) {
        context
            .simulation()
            .schedule(choices.chooseDuration(500, 15_000), () -> enableDuringLoad(table));
      }
    }
  }

  private boolean isChecked(String table) {
    return workload.tables().contains(table) || table.equals(MIXED_TABLE);
  }

  private void enableDuringLoad(String table) {
    if (!isStopped) {
      context.observeCall(
          context.admin().enableChangeStream(table, retention),
          enabled -> {
            context.counts().increment("stream.late_enables");
            addLateConsumer(table, StartPosition.FULL_COPY);
            scheduleLateConsumers(table);
          },
          failure ->
              context.simulation().schedule(Duration.ofSeconds(1), () -> enableDuringLoad(table)));
    }
  }

  private void scheduleLateConsumers(String table) {
    for (StartPosition start :
        choices.chooseSubset(List.of(StartPosition.LATEST, StartPosition.FULL_COPY), 0.5)) {
      context
          .simulation()
          .schedule(choices.chooseDuration(100, 15_000), () -> addLateConsumer(table, start));
    }
  }

  private void addLateConsumer(String table, StartPosition start) {
    if (!isStopped) {
      addConsumer(table, start);
    }
  }

  @CanIgnoreReturnValue
  private StreamConsumer addConsumer(String table, StartPosition start) {
    StreamConsumer consumer =
        new StreamConsumer(
            table, start, context, choices.chooseElement(clients)::getCore, () -> mayExpire(table));
    consumersByTable.put(table, consumer);
    consumer.start();
    return consumer;
  }

  private boolean mayExpire(String table) {
    Counts counts = context.counts();
    return !retention.equals(LONG_RETENTION)
        || cluster.getMetadata().hasPurgeStarted(table)
        || counts.get("fault.full_disk") + counts.get("lasting_fault.full_disk") > 0;
  }

  boolean hasConsumers() {
    return !consumersByTable.isEmpty();
  }

  /** The consumers fall behind from here on, until {@link #verifyStreams}. */
  void stopConsumers() {
    isStopped = true;
    consumersByTable.values().forEach(StreamConsumer::stop);
  }

  /** The cluster must be healthy, and the load must have ended. */
  void verifyStreams(Duration timeout) {

    for (String table : consumersByTable.keySet()) {
      cluster.waitUntilAbsent(() -> verifyTable(verifier.get(), table, timeout), timeout);
    }
  }

  /** Returns why the check must be repeated, or null. */
  private @Nullable String verifyTable(ClientCore scanner, String table, Duration timeout) {
    List<StreamConsumer> consumers = consumersByTable.get(table);
    List<Row> rows = scanTable(scanner, table);
    consumers.forEach(StreamConsumer::startCatchingUp);
    consumers.forEach(consumer -> cluster.waitUntilAbsent(consumer::findLag, timeout));
    consumers.forEach(StreamConsumer::stop);
    if (rows == null || !rows.equals(scanTable(scanner, table))) {
      return "table " + table + " is unreadable, or still changes";
    }
    context.counts().increment("check.stream");
    new ChangeChecker(context.recorder(), workload, table, rows)
        .checkStreams(consumers.stream().map(consumer -> consumer.history).toList());
    return null;
  }

  /** Returns null if a request fails. */
  private @Nullable List<Row> scanTable(ClientCore scanner, String table) {
    List<Row> rows = new ArrayList<>();
    for (byte[] key = {}; key != null; ) {
      CompletableFuture<RowPage> page =
          scanner.scanPage(table, key, new byte[0], Integer.MAX_VALUE);
      if (!context.simulation().await(context.observeCall(page, unused -> {}, failure -> {}))) {
        return null;
      }
      rows.addAll(page.join().rows());
      key = page.join().nextStartKey();
    }
    return rows;
  }
}
