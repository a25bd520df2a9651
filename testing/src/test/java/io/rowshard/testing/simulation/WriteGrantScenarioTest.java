package io.rowshard.testing.simulation;

import static io.rowshard.client.Permission.READ;
import static io.rowshard.client.Permission.UPDATE;
import static io.rowshard.client.Permission.WRITE;
import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createAppend;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Delete;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Mutation;
import io.rowshard.client.Permission;
import io.rowshard.client.Put;
import io.rowshard.client.RowMutations;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.runtime.PeerIdentity;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A client with only a write grant must learn nothing about stored cells. */
@ForEachSeed
final class WriteGrantScenarioTest {
  private final long seed;
  private Scenario scenario;

  WriteGrantScenarioTest(long seed) {
    this.seed = seed;
  }

  @Test
  void incrementRevealsNoCellOf8Bytes() {
    startWithWriter(ClusterVersion.LATEST);
    storeCell(toBytes("password"));

    assertIsDenied(scenario.client.write(createIncrement(0)));
  }

  @Test
  void failedIncrementRevealsNoCellLength() {
    startWithWriter(ClusterVersion.LATEST);
    storeCell(new byte[12_345]);

    assertThat(assertIsDenied(scenario.client.write(createIncrement(0)))).doesNotContain("12345");
  }

  @Test
  void onlyTheUpdatesOfABatchAreDenied() {
    startWithWriter(ClusterVersion.LATEST);
    List<Mutation> updates =
        List.of(
            createIncrement(1),
            createIncrement(1).returnCells(),
            createIncrement(1).idempotencyKey(KEY),
            createAppend("a"),
            new RowMutations(TABLE, KEY).add(createIncrement(1)),
            new RowMutations(TABLE, KEY).add(createAppend("a")));
    Put put = new Put(TABLE, KEY).add("plain", KEY);

    var denied = updates.stream().map(scenario.client::write).toList();
    var saved = scenario.client.write(put);
    var savedCompound =
        scenario.client.write(
            new RowMutations(TABLE, KEY).add(new Delete(TABLE, KEY).add("plain")).add(put));

    denied.forEach(this::assertIsDenied);
    scenario.simulation.await(saved);
    scenario.simulation.await(savedCompound);
    assertThat(scenario.readRow().getColumns()).containsExactly(toBytes("plain"), toBytes("value"));
  }

  @Test
  void mutationsThatReadTheRowNeedReadOrUpdate() {
    startWithWriter(ClusterVersion.LATEST);
    long nowMillis =
        scenario
            .simulation
            .await(scenario.observer.get(TABLE, KEY))
            .orElseThrow()
            .getTimestamp("value");
    Put timestampedPut = new Put(TABLE, KEY).add("plain", nowMillis, KEY);
    List<Mutation> mutations =
        List.of(
            new Delete(TABLE, KEY).addRange(toBytes("a"), toBytes("b")),
            new Delete(TABLE, KEY).maxTimestamp(1),
            new Delete(TABLE, KEY).add("a").exactTimestamp(1),
            new RowMutations(TABLE, KEY)
                .add(new Delete(TABLE, KEY).maxTimestamp(1))
                .add(timestampedPut));

    mutations.forEach(mutation -> assertIsDenied(scenario.client.write(mutation)));
    scenario.simulation.await(scenario.client.write(timestampedPut));
    scenario.simulation.await(scenario.client.write(new Delete(TABLE, KEY).addRange(KEY, KEY)));

    for (Permission permission : List.of(READ, UPDATE)) {
      scenario.simulation.await(grant("writer", permission));
      mutations.forEach(mutation -> scenario.simulation.await(scenario.client.write(mutation)));
      scenario.simulation.await(revoke("writer", permission));
    }
  }

  @Test
  void timestampedPutsOfImportsAndGatewaysNeedOnlyWrite() {
    startWithWriter(ClusterVersion.LATEST);
    long nowMillis = scenario.observerProcess.getWallClockMillis();
    Put put = new Put(TABLE, KEY).add("plain", nowMillis, KEY);

    for (Mutation mutation :
        List.of(
            new RowMutations(TABLE, KEY).add(put).idempotencyKey(KEY),
            new RowMutations(TABLE, KEY).add(new Delete(TABLE, KEY).add("plain")).add(put))) {
      scenario.simulation.await(scenario.client.write(mutation));
    }

    assertThat(scenario.readRow().getTimestamp("plain")).isEqualTo(nowMillis);
  }

  @Test
  void readOrUpdatePermitsIncrements() {
    startWithWriter(ClusterVersion.LATEST);
    long expectedCount = 0;

    for (Permission permission : List.of(READ, UPDATE)) {
      scenario.simulation.await(grant("writer", permission));
      assertThat(getGrant("writer")).containsExactlyInAnyOrder(WRITE, permission);
      assertThat(incrementCounter()).isEqualTo(++expectedCount);
      scenario.simulation.await(revoke("writer", permission));
      assertIsDenied(scenario.client.write(createIncrement(1)));
    }
  }

  @Test
  void updateNeedsWriteAndEndsWithIt() {
    startWithWriter(ClusterVersion.LATEST);
    assertThat(new OpenBugSteps(scenario).awaitError(grant("other", UPDATE)).orElseThrow())
        .contains("also needs 'write'");

    scenario.simulation.await(grant("writer", UPDATE));
    scenario.simulation.await(revoke("writer", WRITE));
    assertThat(getGrant("writer")).isEmpty();

    scenario.simulation.await(grant("writer", WRITE));
    assertIsDenied(scenario.client.write(createIncrement(1)));
  }

  @Test
  void writersFromBeforeFinalizationKeepUpdate() {
    startWithWriter(ClusterVersion.V1);
    assertThat(incrementCounter()).isEqualTo(1);
    assertThat(new OpenBugSteps(scenario).awaitError(revoke("writer", UPDATE)).orElseThrow())
        .contains("upgrade finalize");
    scenario.simulation.await(grant("later", WRITE));
    scenario.simulation.await(revoke("later", WRITE));

    scenario.finalizeUpgrade();

    assertThat(incrementCounter()).isEqualTo(2);
    scenario.simulation.await(grant("later", WRITE));
    assertThat(getGrant("later")).containsExactly(WRITE);
    assertThat(getGrant("writer")).containsExactlyInAnyOrder(WRITE, UPDATE);
    scenario.simulation.await(revoke("writer", UPDATE));
    assertIsDenied(scenario.client.write(createIncrement(1)));
  }

  private void startWithWriter(ClusterVersion version) {
    scenario = new Scenario(seed, version);
    scenario.simulation.await(grant("writer", WRITE));
    scenario.clientMachine.setIdentity(new PeerIdentity(PeerIdentity.Role.CLIENT, "writer"));
    scenario.network.resetConnections(scenario.clientMachine);
    assertThat(new OpenBugSteps(scenario).awaitError(scenario.client.get(TABLE, KEY)).orElseThrow())
        .contains("has no read grant");
  }

  private CompletableFuture<Void> grant(String identity, Permission permission) {
    return scenario.getAdmin().grant(TABLE, identity, Set.of(permission));
  }

  private CompletableFuture<Void> revoke(String identity, Permission permission) {
    return scenario.getAdmin().revoke(TABLE, identity, Set.of(permission));
  }

  private Set<Permission> getGrant(String identity) {
    return scenario
        .simulation
        .await(scenario.getAdmin().listTables())
        .get(0)
        .grants()
        .getOrDefault(identity, Set.of());
  }

  private void storeCell(byte[] value) {
    scenario.simulation.await(scenario.observer.write(new Put(TABLE, KEY).add("count", value)));
  }

  private long incrementCounter() {
    return scenario.simulation.await(scenario.client.write(createIncrement(1))).getLong("count");
  }

  /** Returns the failure's message. */
  private String assertIsDenied(CompletableFuture<WriteResult> write) {
    WriteException failure = scenario.awaitFailure(write);
    assertThat(failure.getStatus()).isEqualTo(WriteStatus.NOT_APPLIED);
    assertThat(failure.getCode()).isEqualTo(ErrorCode.REFUSED);
    assertThat(failure).hasMessageContaining("has no update or read grant");
    return failure.getMessage();
  }
}
