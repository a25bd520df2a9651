package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.rowshard.client.Delete;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.WriteResult;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.GetMapRequest;
import io.rowshard.protocol.proto.GetRequest;
import io.rowshard.protocol.rpc.RpcChannel;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Input that would take far more memory than its size is delayed or refused. */
@ForEachSeed
final class OversizedInputScenarioTest {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(10);

  private final Scenario scenario;

  OversizedInputScenarioTest(long seed) {
    scenario = new Scenario(seed);
  }

  @Test
  void concurrentGetsHoldOneLargeRowAtATime() {
    scenario.save(new Put(TABLE, KEY).add("value", new byte[300_000]));
    RpcChannel channel = scenario.openChannel(scenario.getOwner());
    GetRequest request =
        GetRequest.newBuilder()
            .setRangeId(scenario.getRange().getRangeId())
            .setEpoch(scenario.getRange().getEpoch())
            .setRowKey(ByteString.copyFrom(KEY))
            .build();
    // No barrier completes, so the owner has to hold or refuse each result.
    Node owner = scenario.getOwner();
    scenario.cluster.getServers().stream()
        .filter(server -> !server.equals(owner))
        .forEach(server -> scenario.network.block(server.getMachine(), owner.getMachine()));
    List<CompletableFuture<Boolean>> calls =
        Stream.generate(
                () ->
                    channel
                        .call(Methods.GET, request, TIMEOUT_NANOS)
                        .handle((row, failure) -> failure == null))
            .limit(12)
            .toList();
    scenario.simulation.runFor(Duration.ofMillis(200));
    scenario.network.heal();
    assertThat(calls.stream().filter(scenario.simulation::await).count()).isBetween(1L, 6L);

    List<CompletableFuture<Optional<Row>>> gets =
        Stream.generate(() -> scenario.client.get(TABLE, KEY)).limit(12).toList();
    gets.forEach(
        get ->
            assertThat(scenario.simulation.await(get).orElseThrow().getValue("value"))
                .hasSize(300_000));
  }

  @Test
  void refusesMapRequestThatIsTooLargeToParse() {
    GetMapRequest request =
        GetMapRequest.newBuilder().addAllTableNames(Collections.nCopies(100_000, "t")).build();
    assertThatThrownBy(
            () ->
                scenario.simulation.await(
                    scenario
                        .openChannel(scenario.getOwner())
                        .call(Methods.GET_MAP, request, TIMEOUT_NANOS)))
        .hasMessageContaining("GetMap request of 300000 bytes exceeds the limit");
  }

  @Test
  void rejectsIncrementOfTooManyColumns() {
    Increment increment = new Increment(TABLE, KEY);
    IntStream.rangeClosed(0, Limits.MAX_EVALUATED_COLUMN_COUNT)
        .forEach(index -> increment.add(Ints.toByteArray(index), 1));
    assertThat(scenario.awaitFailure(scenario.client.write(increment)))
        .hasMessageContaining("exceeds the limit of 65536 columns");
  }

  @Test
  void clientSplitsRequestOfTooManyMutations() {
    List<CompletableFuture<WriteResult>> writes =
        Stream.generate(() -> scenario.client.write(new Delete(TABLE, KEY)))
            .limit(Limits.MAX_REQUEST_MUTATION_COUNT + 1)
            .toList();
    scenario.simulation.await(scenario.client.flush());
    assertThat(writes).allMatch(CompletableFuture::isDone);
    assertThat(scenario.client.getMetrics().getUnknownRowCount()).isZero();
  }

  @Test
  void clientThatStopsReadingDelaysLargeReadsUntilItIsDisconnected() {
    scenario.save(new Put(TABLE, KEY).add("value", new byte[300_000]));
    scenario.simulation.await(scenario.client.get(TABLE, KEY));
    scenario.blockReplies();
    for (int index = 0; index < 25; index++) {
      assertThat(scenario.client.get(TABLE, KEY)).isNotDone();
      scenario.simulation.runFor(Duration.ofMillis(20));
    }
    scenario.clientMachine.cutPower();

    CompletableFuture<Optional<Row>> get = scenario.observer.get(TABLE, KEY);
    scenario.simulation.runFor(Duration.ofSeconds(1));
    assertThat(get).as("a read while unread responses fill the memory").isNotDone();
    assertThat(scenario.simulation.await(get)).isPresent();
  }
}
