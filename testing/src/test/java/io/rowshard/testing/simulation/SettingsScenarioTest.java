package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.client.Put;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.CommandId;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Settings that change in a running cluster take effect, and outlive the nodes. */
@ForEachSeed
class SettingsScenarioTest {
  private final long seed;
  private Scenario scenario;

  SettingsScenarioTest(long seed) {
    this.seed = seed;
    scenario = new Scenario(seed);
  }

  @Test
  void deadServerKeepsItsRangeUntilEvictionIsUnset() {
    setSettings(Map.of("eviction", "false"));
    restartCoordinators();
    Node owner = scenario.getOwner();
    owner.kill();
    scenario.simulation.runFor(Duration.ofSeconds(30));
    assertThat(scenario.getOwner()).isSameAs(owner);

    scenario.simulation.await(scenario.getAdmin().changeSettings(Map.of(), Set.of("eviction")));

    scenario.awaitOwnerOtherThan(owner);
    assertThat(listSettings()).isEmpty();
  }

  @Test
  void loweredSilenceTimeoutAppliesToAServerThatIsAlreadySilent() {
    setSettings(Map.of("silence-timeout", "1h"));
    restartCoordinators();
    Node owner = scenario.getOwner();
    owner.getMachine().cutPower();
    scenario.simulation.runFor(Duration.ofMinutes(1));
    assertThat(scenario.getOwner()).isSameAs(owner);

    setSettings(Map.of("silence-timeout", "600ms"));
    scenario.simulation.runFor(Duration.ofSeconds(5));

    assertThat(scenario.getOwner()).isNotSameAs(owner);
  }

  @Test
  void balancingStartsWhenItIsSet() {
    scenario.simulation.await(
        scenario
            .getAdmin()
            .createTable(
                "wide", IntStream.range(1, 50).mapToObj(index -> toBytes("k" + index)).toList()));
    Node server = scenario.findOtherServer();
    String address = SimulatedCluster.getClientAddress(server);
    scenario.simulation.await(scenario.getAdmin().drainServer(address));
    scenario.simulation.await(scenario.getAdmin().undrainServer(address));
    scenario.simulation.runFor(Duration.ofMinutes(1));
    assertThat(countRanges(address)).isZero();

    setSettings(Map.of("balancing", "true"));
    scenario.simulation.runFor(Duration.ofMinutes(2));

    assertThat(countRanges(address)).isGreaterThan(5);
  }

  @Test
  void restartedServerSplitsAtTheClustersRate() {
    setSettings(Map.of("split-rate", "8"));
    scenario.cluster.getServers().forEach(Node::kill);
    scenario.cluster.getServers().forEach(Node::start);

    writeRows(/* valueBytes= */ 1);

    assertThat(scenario.cluster.getMetadata().getRanges()).hasSizeGreaterThan(1);
  }

  @Test
  void rangeSplitsOnceTheSizeIsLowered() {
    writeRows(/* valueBytes= */ 1000);
    assertThat(scenario.cluster.getMetadata().getRanges()).hasSize(1);

    setSettings(Map.of("split-size", "64KiB"));
    scenario.simulation.runFor(Duration.ofSeconds(20));

    assertThat(scenario.cluster.getMetadata().getRanges()).hasSizeGreaterThan(1);
  }

  @Test
  void invalidValueChangesNothing() {
    assertThatThrownBy(() -> setSettings(Map.of("balancing", "true", "slow-timeout", "5ms")))
        .hasMessageContaining("slow-timeout=5ms: must be from 1s to 1h");
    assertThatThrownBy(() -> setSettings(Map.of("memory", "1GiB")))
        .hasMessageContaining("'memory' cannot be changed in a running cluster");

    assertThat(listSettings()).isEmpty();
  }

  @Test
  void delayedCommandKeepsALaterChange() {
    long baseVersion = 0;
    AdminRequest.Builder delayed =
        AdminRequest.newBuilder()
            .setBaseMapVersion(baseVersion)
            .setCommandId(CommandId.newBuilder().setToken(1).setFirstMapVersion(baseVersion));
    delayed.getChangeSettingsBuilder().putValues("eviction", "false");
    setSettings(Map.of("eviction", "true"));

    assertThatThrownBy(
            () ->
                scenario.simulation.await(
                    scenario
                        .openChannel(scenario.getOwner())
                        .call(Methods.ADMIN, delayed.build(), Scenario.DELIVERY_TIMEOUT.toNanos())))
        .hasMessageContaining("the settings have changed");

    assertThat(listSettings()).isEqualTo(Map.of("eviction", "true"));
  }

  @Test
  void settingsWaitForTheFinalization() {
    scenario = new Scenario(seed, ClusterVersion.V1);
    assertThatThrownBy(() -> setSettings(Map.of("eviction", "false")))
        .hasMessageContaining("upgrade finalize");

    scenario.finalizeUpgrade();
    setSettings(Map.of("eviction", "false"));

    assertThat(listSettings()).isEqualTo(Map.of("eviction", "false"));
  }

  /** Writes 600 rows within about 30 s. */
  private void writeRows(int valueBytes) {
    Random random = new Random(seed);
    for (int index = 0; index < 600; index++) {
      byte[] value = new byte[valueBytes];
      random.nextBytes(value);
      scenario.save(new Put(TABLE, toBytes("k" + random.nextInt())).add("value", value));
      scenario.simulation.runFor(Duration.ofMillis(50));
    }
    scenario.flushTable();
  }

  private int countRanges(String address) {
    return scenario
        .simulation
        .await(scenario.getAdmin().getClusterStatus())
        .getServersList()
        .stream()
        .filter(status -> status.getServer().getClientAddress().equals(address))
        .findAny()
        .orElseThrow()
        .getRangeCount();
  }

  private void restartCoordinators() {
    scenario.cluster.getCoordinators().forEach(node -> node.getMachine().cutPower());
    scenario.cluster.getCoordinators().forEach(Node::start);
    scenario.simulation.runFor(Duration.ofSeconds(15));
  }

  private void setSettings(Map<String, String> values) {
    scenario.simulation.await(scenario.getAdmin().changeSettings(values, Set.of()));
  }

  private Map<String, String> listSettings() {
    return scenario.simulation.await(scenario.getAdmin().getClusterStatus()).getSettingsMap();
  }
}
