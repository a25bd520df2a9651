package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Put;
import io.rowshard.client.ReadOptions;
import io.rowshard.client.Row;
import io.rowshard.client.RowPage;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Each row has a client that writes ascending values, and another client reads all rows. The disks
 * stall at a random point of a range's transition, and all machines then lose power. The writers do
 * not return, so no retry restores a value that a read has revealed before its commit.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The power loss interrupts these calls.
@ForEachSeed
final class ReadDurabilityScenarioTest {
  private static final List<byte[]> KEYS =
      IntStream.range(0, 6).mapToObj(index -> toBytes("x" + index)).toList();

  enum Transition {
    NONE,
    OWNER_CRASH,
    OWNER_CRASH_WITH_LONG_TAIL,
    OWNER_PAUSE,
    OWNER_ISOLATION,
    FOLLOWER_PAUSE,
    MOVE,
    SPLIT,
    FLUSH,
    SNAPSHOT
  }

  private final Scenario scenario;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final List<Node> servers;
  private final List<ClientCore> writers = new ArrayList<>();
  private final ClientCore reader;

  /** For each key, the highest value that a reply to a write or a read has revealed. */
  private final int[] revealedValues = new int[KEYS.size()];

  private final List<String> staleReads = new ArrayList<>();
  private int lastValue;
  private int readRowCount;

  ReadDurabilityScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
    random = simulation.getRandom();
    servers = scenario.cluster.getServers();
    for (int index = 0; index < KEYS.size(); index++) {
      writers.add(scenario.addClient("writer-" + index, Scenario.DELIVERY_TIMEOUT));
    }
    reader = scenario.addClient("reader", Scenario.DELIVERY_TIMEOUT);
  }

  @ParameterizedTest
  @EnumSource
  void readsAreFreshAndSurviveAPowerLoss(Transition transition) {
    for (int index = 0; index < KEYS.size(); index++) {
      simulation.await(startWrite(index));
    }
    runLoad(20);
    startTransition(transition);
    runLoad(random.nextInt(random.nextBoolean() ? 20 : 400));
    for (Node server : servers) {
      server.getMachine().getDisk().setExtraLatency(Duration.ofSeconds(2));
      if (server.isRunning()) {
        requireNonNull(server.getMachine().findProcess()).resume();
      }
    }
    runLoad(40);

    for (int index = 0; index < KEYS.size(); index++) {
      requireNonNull(simulation.findMachine("writer-" + index)).cutPower();
    }
    for (Node server : servers) {
      server.getMachine().getDisk().setTearing(false);
      server.getMachine().cutPower();
      server.getMachine().getDisk().setExtraLatency(Duration.ZERO);
    }
    scenario.network.heal();
    servers.forEach(Node::start);
    assertThat(readRowCount).isPositive();
    simulation.await(verifyRows(getAllRows(scenario.observer)));

    assertThat(staleReads).as("the stale reads").isEmpty();
  }

  private void startTransition(Transition transition) {
    Node owner = scenario.getOwner();
    Node otherServer = scenario.findOtherServer();
    switch (transition) {
      case NONE -> {}
      case OWNER_CRASH -> owner.getMachine().cutPower();
      case OWNER_CRASH_WITH_LONG_TAIL -> {
        scenario.saveLongTail();
        owner.getMachine().cutPower();
      }
      case OWNER_PAUSE -> requireNonNull(owner.getMachine().findProcess()).pause();
      case OWNER_ISOLATION ->
          scenario.network.partition(
              List.of(owner.getMachine(), requireNonNull(simulation.findMachine("reader"))));
      case FOLLOWER_PAUSE -> requireNonNull(otherServer.getMachine().findProcess()).pause();
      case MOVE -> scenario.startMove(otherServer);
      case SPLIT -> scenario.getAdmin().splitRange(TABLE, KEYS.get(KEYS.size() / 2));
      case FLUSH -> scenario.getAdmin().flushTable(TABLE);
      case SNAPSHOT -> scenario.getAdmin().createSnapshot("snapshot", List.of(TABLE));
    }
  }

  /** Each step takes 5 ms, and starts a read and sometimes a write. */
  private void runLoad(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      if (random.nextInt(3) == 0) {
        startWrite(random.nextInt(KEYS.size()));
      }
      verifyRows(
          switch (random.nextInt(6)) {
            case 0 -> getAllRows(reader);
            case 1 ->
                reader.scanPage(TABLE, toBytes("x"), toBytes("y"), 100).thenApply(RowPage::rows);
            default ->
                reader
                    .get(TABLE, KEYS.get(random.nextInt(KEYS.size())))
                    .thenApply(row -> List.of(row.orElseThrow()));
          });
      simulation.runFor(Duration.ofMillis(5));
    }
  }

  private CompletableFuture<?> startWrite(int index) {
    int value = ++lastValue;
    return writers
        .get(index)
        .write(new Put(TABLE, KEYS.get(index)).add("value", toBytes(Integer.toString(value))))
        .thenRun(() -> revealedValues[index] = Math.max(revealedValues[index], value));
  }

  private static CompletableFuture<List<Row>> getAllRows(ClientCore client) {
    return client
        .getAll(TABLE, KEYS, ReadOptions.DEFAULT)
        .thenApply(rows -> rows.stream().map(Optional::orElseThrow).toList());
  }

  /** Records each row of {@code read} that is older than what was revealed before this call. */
  private CompletableFuture<Void> verifyRows(CompletableFuture<List<Row>> read) {
    int[] minValues = revealedValues.clone();
    return read.thenAccept(
        rows -> {
          for (Row row : rows) {
            int index = row.getKey()[1] - '0';
            int value = Integer.parseInt(new String(requireNonNull(row.getValue("value")), UTF_8));
            if (value < minValues[index]) {
              staleReads.add(
                  "index=%d has value=%d, expected at least %d"
                      .formatted(index, value, minValues[index]));
            }
            revealedValues[index] = Math.max(revealedValues[index], value);
            readRowCount++;
          }
        });
  }
}
