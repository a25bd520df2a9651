package io.rowshard.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.protocol.ClusterVersion;
import io.rowshard.runtime.Disk;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HexFormat;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class IdentityFileTest {
  @Property(tries = 200, seed = "1")
  void powerLossNeverLosesVersionThatWasActedOn(@ForAll long seed) throws IOException {
    Simulation simulation = new Simulation(seed);
    SimulatedMachine machine = simulation.addMachine("server");
    long[] actedVersion = {0};
    long nextVersion = 1;
    for (int restart = 0; restart < 4; restart++) {
      SimulatedProcess process = machine.startProcess();
      IdentityFile identity = new IdentityFile(process, process.getDisk());
      assertThat(identity.getMetadataVersion()).isGreaterThanOrEqualTo(actedVersion[0]);
      if (actedVersion[0] > 0) {
        assertThat(identity.getClusterId()).isEqualTo("cluster");
      }
      identity.setClusterId("cluster");
      for (int i = 0; i < 10; i++) {
        long version = nextVersion++;
        identity.storeVersion(version, () -> actedVersion[0] = version);
        simulation.runFor(Duration.ofNanos(simulation.getRandom().nextLong(2_000_000)));
      }
      machine.cutPower();
    }
    assertThat(actedVersion[0]).isPositive();
  }

  @Property(tries = 200, seed = "1")
  void powerLossNeverLosesClusterVersionThatWasEnabled(@ForAll long seed) throws IOException {
    Simulation simulation = new Simulation(seed);
    SimulatedMachine machine = simulation.addMachine("server");
    ClusterVersion enabledVersion = ClusterVersion.V1;
    for (int restart = 0; restart < 6; restart++) {
      SimulatedProcess process = machine.startProcess();
      IdentityFile identity = new IdentityFile(process, process.getDisk());
      assertThat(identity.getClusterVersion()).isGreaterThanOrEqualTo(enabledVersion);
      // A peer's page of the map can bring the metadata version before the cluster version.
      identity.storeVersion(1, () -> {});
      simulation.runFor(Duration.ofMillis(100));
      identity.raiseClusterVersion(ClusterVersion.V3);
      identity.verifyWritable(
          () -> assertThat(identity.getClusterVersion()).isEqualTo(ClusterVersion.V3));
      simulation.runFor(Duration.ofNanos(simulation.getRandom().nextLong(2_000_000)));
      enabledVersion = identity.getClusterVersion();
      machine.cutPower();
    }
  }

  @Test
  void replicasWithoutValidIdentityAreRefused() throws IOException {
    SimulatedProcess process = new Simulation(1).addMachine("server").startProcess();
    process.getDisk().create("0000000100000001-0000000000000001.run", Disk.Mode.BUFFERED).close();
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> new IdentityFile(process, process.getDisk()))
          .hasMessageContaining("'identity' is missing or damaged");
    }
  }

  @ParameterizedTest
  @CsvSource({"e46d53e000000001, V1", "0ff07d9f00000002, V2", "aa20b5e500000003, V3"})
  void opensStoredBlock(String headerHex, ClusterVersion expectedVersion) throws IOException {
    SimulatedProcess process = new Simulation(1).addMachine("server").startProcess();
    ByteBuffer block = ByteBuffer.allocate(Disk.BLOCK_BYTES);
    block.put(HexFormat.of().parseHex(headerHex + "000000000000002a" + "0002" + "6964"));
    try (Disk.File file = process.getDisk().create("identity", Disk.Mode.BUFFERED)) {
      file.write(0, block.clear());
    }
    IdentityFile identity = new IdentityFile(process, process.getDisk());
    assertThat(identity.getClusterId()).isEqualTo("id");
    assertThat(identity.getMetadataVersion()).isEqualTo(42);
    assertThat(identity.getClusterVersion()).isEqualTo(expectedVersion);
  }
}
