package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Delete;
import io.rowshard.client.PurgeResult;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.RowshardException;
import io.rowshard.client.TableOptions;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.client.internal.admin.AsyncReplications;
import io.rowshard.protocol.proto.Replication;
import io.rowshard.testing.history.SecretSearch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random commands against two clusters, while parts of their link are cut. A command may fail,
 * but each success is checked against the other cluster's options, rows and disks.
 */
@Execution(ExecutionMode.CONCURRENT)
@ParameterizedClass(name = "seed={0}")
@MethodSource("getSeeds")
class ReplicationCommandSequenceTest extends MirrorScenario {
  private static final int STEP_COUNT = 30;
  private static final List<String> FAMILIES = List.of("a:", "b:", "c:", "d:");

  /** One cluster, and what its next successful purge must have erased. */
  private static final class Site {
    final SimulatedCluster cluster;
    final ClientCore client;
    final AsyncAdmin admin;
    final Set<Integer> dueSecrets = new TreeSet<>();
    boolean mustCoverPeer;

    Site(SimulatedCluster cluster, ClientCore client) {
      this.cluster = cluster;
      this.client = client;
      admin = client.getAdmin();
    }

    Replication getReplication() {
      return cluster.getMetadata().getReplication(TABLE);
    }

    void forgetPurge() {
      dueSecrets.clear();
      mustCoverPeer = false;
    }
  }

  private final Random random;
  private final Site east = new Site(primary.cluster, primary.observer);
  private final Site west = new Site(cluster, client);
  private final List<String> steps = new ArrayList<>();
  private Site source = east;
  private Site peer = west;
  private int nameCount;
  private boolean isInterleaving = true;

  ReplicationCommandSequenceTest(long seed) {
    super(seed);
    random = new Random(seed * 0x9E3779B97F4A7C15L);
  }

  static LongStream getSeeds() {
    return LongStream.range(0, 4 * Scenario.getSeeds().count());
  }

  @Test
  void confirmedChangesAndWritesAreInBothClusters() {
    for (String family : FAMILIES) {
      primary.save(new Put(TABLE, OTHER_KEY).add(family, KEY));
    }
    simulation.await(replaceSchema(east.cluster, east.admin, FAMILIES));
    runSteps(List.of(this::alterTable, this::revokeGrant, this::awaitWrite, this::deleteFamily));

    assertThat(List.of(alterTable(), revokeGrant(), awaitWrite())).containsOnly(true);
  }

  @Test
  void successfulPurgeHasErasedTheDisksOfBothClusters() {
    runSteps(
        List.of(this::startPurge, this::finishPurge, this::finishPurge, this::deleteSnapshots));

    deleteSnapshots(source);
    deleteSnapshots(peer);
    assertThat(List.of(startPurge(), finishPurge())).containsOnly(true);
  }

  /** Ends with an intact link and a new standby. */
  private void runSteps(List<Runnable> commands) {
    createStandby();
    for (int index = 0; index < STEP_COUNT; index++) {
      switch (random.nextInt(5)) {
        case 0 -> changeLink();
        case 1 -> changeRoles();
        default -> commands.get(random.nextInt(commands.size())).run();
      }
      simulation.runFor(Duration.ofMillis(random.nextInt(1_500)));
    }
    isInterleaving = false;
    primary.network.heal();
    simulation.runFor(Duration.ofSeconds(25));
    findSource();
    recreateStandby();
    simulation.runFor(Duration.ofSeconds(5));
  }

  private void changeLink() {
    primary.network.heal();
    int fault = random.nextInt(9);
    steps.add("fault " + fault);
    switch (fault) {
      case 0 -> partitionSites();
      case 1 -> blockCoordinators(source.cluster, peer.cluster);
      case 2 -> blockCoordinators(peer.cluster, source.cluster);
      case 3 -> blockServers(peer.cluster, source.cluster);
      case 4 -> {
        List<Node> coordinators = chooseSite().cluster.getCoordinators();
        coordinators.forEach(node -> node.getMachine().cutPower());
        coordinators.forEach(Node::start);
        simulation.runFor(Duration.ofSeconds(10));
      }
      default -> {}
    }
  }

  private Site chooseSite() {
    return random.nextBoolean() ? east : west;
  }

  private void changeRoles() {
    AsyncReplications replications = peer.admin.getReplications();
    if (!isPaired()) {
      primary.network.heal();
      recreateStandby();
    } else if (peer.getReplication().getRole() == Replication.Role.FENCED) {
      peer.forgetPurge();
      succeeds("rejoin", replications.rejoinReplication(TABLE));
    } else if (random.nextInt(5) == 0) {
      succeeds("drop the standby", peer.admin.dropTable(TABLE));
      peer.forgetPurge();
    } else if (random.nextInt(5) == 0) {
      succeeds(
          "delete", source.admin.getReplications().deleteReplication(TABLE, /* force= */ false));
    } else {
      boolean isForced = random.nextInt(3) == 0;
      source.mustCoverPeer = false;
      if (succeeds("promote, force=" + isForced, replications.promoteStandby(TABLE, isForced))
          && !isForced) {
        peer.dueSecrets.addAll(source.dueSecrets);
      }
    }
    findSource();
  }

  private void findSource() {
    if (isPaired()
        && peer.getReplication().getGeneration() >= source.getReplication().getGeneration()
        && peer.getReplication().getRole() == Replication.Role.PRIMARY) {
      peer = source;
      source = peer == east ? west : east;
    }
  }

  private boolean isPaired() {
    long replicationId = source.getReplication().getReplicationId();
    return replicationId != 0 && replicationId == peer.getReplication().getReplicationId();
  }

  private boolean hasStandby() {
    return isPaired() && source.getReplication().getLossWindowStartMillis() == 0;
  }

  private void recreateStandby() {
    steps.add("recreate the standby");
    simulation.await(source.admin.getReplications().deleteReplication(TABLE, /* force= */ true));
    if (fetchTable(peer.cluster).getTableId() != 0) {
      simulation.await(peer.admin.getReplications().deleteReplication(TABLE, /* force= */ true));
      simulation.await(peer.admin.dropTable(TABLE));
    }
    peer.forgetPurge();
    simulation.await(
        peer.admin.getReplications().createReplication(TABLE, getAddress(source.cluster)));
  }

  private boolean alterTable() {
    TableOptions options = createOptions(Duration.ofDays(++nameCount));
    boolean isConfirmed = succeeds("alter", source.admin.alterTable(TABLE, options));
    if (isConfirmed && hasStandby()) {
      verifyOptions();
    }
    return isConfirmed;
  }

  private boolean revokeGrant() {
    succeeds("grant", source.admin.grant(TABLE, WORKER, READ));
    if (isInterleaving && random.nextBoolean()) {
      changeLink();
    }
    boolean isConfirmed = succeeds("revoke", source.admin.revoke(TABLE, WORKER, READ));
    if (isConfirmed && isPaired()) {
      assertThat(fetchTable(peer.cluster).getOptions().getReadersList()).as("%s", steps).isEmpty();
    }
    return isConfirmed;
  }

  private boolean awaitWrite() {
    String host = (source == west ? "west-" : "") + "writer-" + ++nameCount;
    ClientCore writer = source.cluster.addDefaultClient(host);
    boolean isConfirmed =
        succeeds("write", writer.write(createPut(host)))
            && succeeds("wait", writer.getAdmin().getReplications().waitUntilStandbyApplied(TABLE));
    if (isConfirmed) {
      verifyOptions();
      assertThat(fetchPrefixes(peer.cluster))
          .as("%s", steps)
          .isEqualTo(fetchPrefixes(source.cluster));
      assertThat(simulation.await(peer.client.get(TABLE, KEY)).orElseThrow().getValue("value"))
          .as("%s", steps)
          .isEqualTo(toBytes(host));
    }
    return isConfirmed;
  }

  private void verifyOptions() {
    assertThat(fetchTable(peer.cluster).getOptions())
        .as("%s", steps)
        .isEqualTo(fetchTable(source.cluster).getOptions());
  }

  private void deleteFamily() {
    List<String> families = fetchPrefixes(source.cluster);
    if (families.size() < 2
        || !succeeds(
            "delete cells",
            source.client.write(new Delete(TABLE, OTHER_KEY).add(families.get(0))))) {
      return;
    }
    succeeds(
        "remove a prefix",
        replaceSchema(source.cluster, source.admin, families.subList(1, families.size())));
    simulation.runFor(Duration.ofMillis(random.nextInt(3_000)));
    List<String> mirrored = fetchPrefixes(peer.cluster);
    CompletableFuture<Optional<Row>> read = peer.client.get(TABLE, OTHER_KEY);
    if (succeeds("read", read)) {
      assertThat(read.join().orElseThrow().getColumns())
          .as("%s", steps)
          .isSubsetOf(mirrored.stream().map(Scenario::toBytes).toList());
    }
  }

  /** Deletes a new secret, which snapshots may keep, and starts its purge. */
  private boolean startPurge() {
    int secret = ++nameCount;
    byte[] key = toBytes("row-" + secret);
    if (!succeeds(
        "put",
        source.client.write(new Put(TABLE, key).add("value", SecretSearch.createSecret(secret))))) {
      return false;
    }
    simulation.runFor(Duration.ofSeconds(2));
    for (Site site : List.of(east, west)) {
      if (isInterleaving && random.nextInt(3) == 0) {
        succeeds("snapshot", site.admin.createSnapshot("snapshot-" + secret, List.of(TABLE)));
      }
    }
    if (!succeeds("delete the row", source.client.write(new Delete(TABLE, key)))
        || !succeeds("start a purge", source.admin.startPurge(TABLE))) {
      return false;
    }
    source.dueSecrets.add(secret);
    source.mustCoverPeer = isPaired();
    return true;
  }

  private boolean finishPurge() {
    Site caller = source;
    long replicationId = caller.getReplication().getReplicationId();
    CompletableFuture<PurgeResult> purge =
        caller
            .admin
            .finishPurge(TABLE, progress -> {})
            .thenApply(
                result -> {
                  // A command that runs meanwhile must not hide what the disks hold at this moment.
                  verifyErasure(caller, replicationId);
                  return result;
                });
    if (isInterleaving && random.nextInt(3) == 0) {
      simulation.runFor(Duration.ofMillis(random.nextInt(4_000)));
      changeRoles();
    }
    return succeeds("finish the purge", purge);
  }

  /** {@code replicationId} is that of the table when the command was sent. */
  private void verifyErasure(Site caller, long replicationId) {
    Set<Integer> found = new TreeSet<>(caller.cluster.findSecrets().values());
    if (caller.mustCoverPeer
        || (replicationId != 0 && replicationId == caller.getReplication().getReplicationId())) {
      found.addAll((caller == east ? west : east).cluster.findSecrets().values());
    }
    assertThat(found).as("%s", steps).noneMatch(caller.dueSecrets::contains);
    caller.forgetPurge();
  }

  private void deleteSnapshots() {
    deleteSnapshots(chooseSite());
  }

  private void deleteSnapshots(Site site) {
    steps.add("delete snapshots");
    simulation
        .await(site.admin.listSnapshots())
        .forEach(snapshot -> simulation.await(site.admin.deleteSnapshot(snapshot.name())));
  }

  private boolean succeeds(String step, CompletableFuture<?> call) {
    boolean isSuccess = true;
    try {
      simulation.await(call, Duration.ofMinutes(5));
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof RowshardException)) {
        throw e;
      }
      isSuccess = false;
      // A coordinator holds the last attempt for up to 5 s, in which it can still take effect.
      simulation.runFor(Duration.ofSeconds(6));
    }
    steps.add("%s, source=%s: %s".formatted(step, source == east ? "east" : "west", isSuccess));
    return isSuccess;
  }
}
