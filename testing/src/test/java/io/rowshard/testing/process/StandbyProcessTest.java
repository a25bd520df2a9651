package io.rowshard.testing.process;

import static io.rowshard.testing.process.Fixtures.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.rowshard.client.Admin;
import io.rowshard.client.FlushException;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.ReplicationStatus;
import io.rowshard.client.ReplicationVerification;
import io.rowshard.client.Row;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.WriteResult;
import io.rowshard.protocol.Limits;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Two clusters of real processes, one of which is killed under load. */
@Isolated
final class StandbyProcessTest {
  private static final String TABLE = "billing";
  private static final byte[] LARGE_KEY = toBytes("large");
  private static final int COUNTER_COUNT = 50;
  private static final int PORT_COUNT = 2_000;

  /** The time of each event's acknowledgement, by its number. */
  private final Map<Integer, Long> savedMillisByEvent = new ConcurrentHashMap<>();

  private int eventCount;

  @Test
  @SuppressWarnings("FutureReturnValueIgnored") // The close reports the failed write.
  void replayAfterTheLossOfThePrimaryBillsEachEventOnce(@TempDir Path directory) {
    try (TestCluster east =
            TestCluster.start(
                directory.resolve("east"),
                TestPorts.BASE_PORT,
                3,
                TestCluster.Routing.DIRECT,
                Map.of());
        TestCluster west =
            TestCluster.start(
                directory.resolve("west"),
                TestPorts.BASE_PORT + PORT_COUNT,
                4,
                TestCluster.Routing.DIRECT,
                Map.of());
        RowshardClient westClient = RowshardClient.connect(west.getBootstrapServers())) {
      RowshardClient eastClient = RowshardClient.connect(east.getBootstrapServers());
      eastClient.admin().createTable(TABLE, List.of(toBytes("counter-2"), toBytes("counter-4")));
      IntStream.range(0, 4).forEach(index -> eastClient.write(createLargePut(index)).join());
      westClient.admin().createReplication(TABLE, east.getBootstrapServers());
      writeEventsUntil(eastClient, () -> getWatermark(westClient).isPresent());
      eastClient.write(createLargePut(4)).join();
      Row largeRow = eastClient.get(TABLE, LARGE_KEY).orElseThrow();
      Instant start = Instant.now();
      writeEventsUntil(eastClient, () -> getWatermark(westClient).orElseThrow().isAfter(start));
      CompletableFuture<ReplicationVerification> verification =
          CompletableFuture.supplyAsync(() -> westClient.admin().verifyReplication(TABLE));
      writeEventsUntil(eastClient, verification::isDone);
      assertThat(verification.join().differenceCount()).isZero();
      assertThat(verification.join().cellCount()).isEqualTo(COUNTER_COUNT + 5);
      eastClient.flush();
      eastClient.waitUntilStandbyApplied(TABLE);
      int checkpointEvent = eventCount;
      writeEvents(eastClient);
      east.kill(east.getNodes());

      long windowStartMillis =
          westClient.admin().promoteStandby(TABLE).lossWindowStart().orElseThrow().toEpochMilli();
      assertThatThrownBy(
              () -> {
                var unused = eastClient.write(createEvent(0));
                eastClient.close(Duration.ZERO);
              })
          .isInstanceOf(FlushException.class);
      List<CompletableFuture<WriteResult>> replays =
          IntStream.range(0, eventCount)
              .mapToObj(event -> westClient.write(createEvent(event)))
              .toList();
      westClient.flush();

      assertThat(replays.subList(0, checkpointEvent))
          .allMatch(replay -> replay.join().isDuplicate());
      assertThat(windowStartMillis).isGreaterThan(start.toEpochMilli());
      assertThat(
              Maps.filterValues(savedMillisByEvent, millis -> millis < windowStartMillis).keySet())
          .isNotEmpty()
          .allMatch(event -> replays.get(event).join().isDuplicate());
      for (int counter = 0; counter < COUNTER_COUNT; counter++) {
        assertThat(
                westClient.get(TABLE, toBytes("counter-" + counter)).orElseThrow().getLong("count"))
            .isEqualTo(eventCount / COUNTER_COUNT);
      }
      assertThat(westClient.get(TABLE, LARGE_KEY).orElseThrow().equals(largeRow))
          .as("the large row is equal")
          .isTrue();
      rejoinCluster(east);
      west.checkNoProcessFailed();
    }
  }

  private void rejoinCluster(TestCluster former) {
    former.start(former.getNodes());
    try (RowshardClient client = RowshardClient.connect(former.getBootstrapServers())) {
      Admin admin = client.admin();
      Waits.waitUntil(
          "the former primary is fenced",
          () ->
              admin.getReplicationStatus(TABLE).orElseThrow().role()
                  == ReplicationStatus.Role.FENCED);
      Row fencedRow = client.get(TABLE, toBytes("counter-0")).orElseThrow();
      admin.restoreSnapshot(admin.rejoinReplication(TABLE), TABLE, "fenced");
      assertThat(client.get("fenced", toBytes("counter-0"))).contains(fencedRow);
      Waits.waitUntil("the copy is complete", () -> getWatermark(client).isPresent());
      assertThat(admin.verifyReplication(TABLE))
          .isEqualTo(new ReplicationVerification(COUNTER_COUNT + 5, eventCount, 0, List.of()));
      admin.switchOverToStandby(TABLE);
      assertThat(client.write(createEvent(eventCount - 1)).join().isDuplicate()).isTrue();
    }
  }

  private static Optional<Instant> getWatermark(RowshardClient client) {
    return client.admin().getReplicationStatus(TABLE).orElseThrow().watermark();
  }

  /** Together, these exceed the largest frame. */
  private static Put createLargePut(int index) {
    byte[] value = new byte[Limits.MAX_CELL_BYTES];
    new Random(index).nextBytes(value);
    return new Put(TABLE, LARGE_KEY).add("cell-" + index, value);
  }

  private static Increment createEvent(int event) {
    return new Increment(TABLE, toBytes("counter-" + event % COUNTER_COUNT))
        .add("count", 1)
        .idempotencyKey(toBytes("event-" + event));
  }

  private void writeEventsUntil(RowshardClient client, BooleanSupplier condition) {
    Waits.waitUntil(
        "the standby has advanced",
        () -> {
          writeEvents(client);
          return condition.getAsBoolean();
        });
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The replay repeats every event.
  private void writeEvents(RowshardClient client) {
    for (int count = 0; count < 4 * COUNTER_COUNT; count++) {
      int event = eventCount++;
      client
          .write(createEvent(event))
          .thenRun(() -> savedMillisByEvent.put(event, System.currentTimeMillis()));
    }
  }
}
