package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.client.Change;
import io.rowshard.client.ExpiryPolicy;
import io.rowshard.client.Row;
import io.rowshard.client.RowshardException;
import io.rowshard.client.StartPosition;
import io.rowshard.client.internal.stream.AsyncStreams;
import io.rowshard.client.internal.stream.Cursors;
import io.rowshard.client.internal.stream.FetchedBatch;
import io.rowshard.protocol.proto.ChangeCursorRecord;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** A consumer of {@link Scenario#TABLE} on its own machine, which tests advance step by step. */
final class ScenarioReader {
  final SimulatedMachine machine;
  final List<Change> changes = new ArrayList<>();
  ChangeCursorRecord cursor;
  FetchedBatch lastBatch;
  ExpiryPolicy policy = ExpiryPolicy.FAIL;

  private final Simulation simulation;
  private final AsyncStreams streams;

  ScenarioReader(Scenario scenario, StartPosition start) {
    simulation = scenario.simulation;
    String host = "consumer-" + simulation.getMachines().size();
    streams = scenario.addClient(host, Scenario.DELIVERY_TIMEOUT).getStreams();
    machine = simulation.findMachine(host);
    cursor = simulation.await(streams.createCursor(TABLE, start));
  }

  /** Reads the standby's own stream. */
  ScenarioReader(StandbyScenario sites, StartPosition start) {
    simulation = sites.simulation;
    String host = "consumer-" + simulation.getMachines().size();
    streams = sites.cluster.addDefaultClient(host).getStreams();
    machine = simulation.findMachine(host);
    cursor = simulation.await(streams.createCursor(TABLE, start));
  }

  /** Commits one batch of a new reader, as a consumer does that restarts from its stored cursor. */
  @CanIgnoreReturnValue
  FetchedBatch pollOnce(Duration timeout) {
    cursor = Cursors.decodeCursor(Cursors.encodeCursor(cursor));
    return pollOnce(streams.createReader(policy), timeout);
  }

  @CanIgnoreReturnValue
  FetchedBatch pollOnce(AsyncStreams.Reader reader, Duration timeout) {
    lastBatch = simulation.await(reader.pollChanges(cursor, timeout));
    changes.addAll(lastBatch.decodeChanges());
    cursor = lastBatch.cursor();
    return lastBatch;
  }

  AsyncStreams.Reader openReader() {
    return streams.createReader(policy);
  }

  /** Reads every change that was saved before this call. */
  @CanIgnoreReturnValue
  ScenarioReader catchUp() {
    AsyncStreams.Reader reader = openReader();
    long deadlineNanos = simulation.getNowNanos() + Duration.ofMinutes(1).toNanos();
    while (pollOnce(reader, Duration.ofMillis(100)).watermarkMillis() == 0) {
      assertThat(simulation.getNowNanos())
          .as("the delay: " + lastBatch.delayReason())
          .isLessThan(deadlineNanos);
    }
    return this;
  }

  RowshardException awaitFailure() {
    Throwable thrown = catchThrowable(this::catchUp);
    assertThat(thrown).as("the value of the failure").hasCauseInstanceOf(RowshardException.class);
    return (RowshardException) thrown.getCause();
  }

  List<ChangeCursorRecord> splitCursor(int partCount) {
    return simulation.await(streams.splitCursor(cursor, partCount));
  }

  /** Returns the text of column {@code value} in each change that has it. */
  List<String> listValues() {
    return changes.stream()
        .flatMap(change -> change.getCells().stream())
        .filter(cell -> Arrays.equals(cell.column(), toBytes("value")))
        .map(cell -> new String(cell.value(), UTF_8))
        .toList();
  }

  /** Returns the rows that the changes yield, by their keys as text. */
  SortedMap<String, Row> foldRows() {
    SortedMap<String, Row> rows = new TreeMap<>();
    for (Change change : changes) {
      String key = new String(change.getRowKey(), UTF_8);
      if (change.getType() != Change.Type.RESET) {
        rows.compute(key, (unused, row) -> change.applyTo(row));
      } else if (change.getEndKey().length == 0) {
        rows.tailMap(key).clear();
      } else {
        rows.subMap(key, new String(change.getEndKey(), UTF_8)).clear();
      }
    }
    return rows;
  }
}
