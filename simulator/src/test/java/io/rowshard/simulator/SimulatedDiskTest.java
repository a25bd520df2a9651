package io.rowshard.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.runtime.Disk;
import io.rowshard.runtime.Disk.Mode;
import io.rowshard.runtime.EventLoop.Pool;
import io.rowshard.simulator.SimulatedDisk.Operation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class SimulatedDiskTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedMachine machine = simulation.addMachine("a");
  private final SimulatedProcess process = machine.startProcess();
  private final Disk disk = process.getDisk();

  @Test
  void powerLossKeepsSyncedBytesAndDropsOrTearsTheRest() throws IOException {
    Set<String> outcomes = new HashSet<>();
    for (int seed = 0; seed < 100; seed++) {
      SimulatedMachine other = new Simulation(seed).addMachine("b");
      createSyncedFile(other.startProcess().getDisk(), "file").write(1_000, createBytes(9_000, 2));
      other.cutPower();
      byte[] content = other.getDisk().readFile("file");
      assertThat(Arrays.copyOf(content, 1_000)).containsOnly(1);
      byte[] rest = Arrays.copyOfRange(content, 1_000, content.length);
      boolean isComplete = Arrays.equals(rest, createBytes(9_000, 2).array());
      outcomes.add(rest.length == 0 ? "dropped" : isComplete ? "complete" : "torn");
    }
    assertThat(outcomes).containsExactlyInAnyOrder("dropped", "complete", "torn");
  }

  @Test
  void powerLossRevertsUnsyncedNames() throws IOException {
    machine.getDisk().setTearing(false);
    createSyncedFile(disk, "deleted");
    createSyncedFile(disk, "renamed");
    disk.delete("deleted");
    disk.rename("renamed", "target");
    disk.create("created", Mode.BUFFERED).sync();
    machine.cutPower();
    assertThat(machine.getDisk().listFiles()).containsExactly("deleted", "renamed");
    assertThat(machine.getDisk().getUsedBytes()).isEqualTo(2_000);
  }

  @Test
  void interceptorCutsPowerInsideTask() throws IOException {
    machine.getDisk().setTearing(false);
    createSyncedFile(disk, "file");
    machine
        .getDisk()
        .setInterceptor(
            (operation, name) -> {
              if (operation == Operation.SYNC) {
                machine.cutPower();
              }
              return false;
            });
    CompletableFuture<?> future =
        process.submit(
            Pool.LOG,
            () -> {
              disk.open("file", Mode.DIRECT_SYNC).write(0, disk.allocateAligned(Disk.BLOCK_BYTES));
              return true;
            });
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(future).isNotDone();
    assertThat(machine.getDisk().readFile("file")).hasSize(1_000).containsOnly(1);
  }

  @Test
  void directModeRejectsUnalignedAccess() throws IOException {
    Disk.File file = disk.create("file", Mode.DIRECT);
    assertThatThrownBy(() -> file.write(1, disk.allocateAligned(Disk.BLOCK_BYTES)))
        .hasMessageContaining("offset=1");
    assertThatThrownBy(() -> file.write(0, ByteBuffer.allocate(Disk.BLOCK_BYTES)))
        .hasMessageContaining("allocateAligned");
  }

  @Test
  void fullDiskRefusesOnlyGrowth() throws IOException {
    Disk.File file = createSyncedFile(disk, "file");
    machine.getDisk().setCapacityBytes(1_000);
    file.write(0, createBytes(1_000, 2));
    assertThatThrownBy(() -> file.write(1_000, createBytes(1, 2))).hasMessageContaining("No space");
  }

  @Test
  void restoreUndoesBitFlipAndErasure() throws IOException {
    createSyncedFile(disk, "file");
    SimulatedDisk.Snapshot snapshot = machine.getDisk().createSnapshot();
    machine.getDisk().flipBit("file", 5);
    assertThat(machine.getDisk().readFile("file")[5]).isNotEqualTo((byte) 1);
    process.kill();
    machine.getDisk().erase();
    assertThat(machine.getDisk().listFiles()).isEmpty();
    machine.getDisk().restore(snapshot);
    assertThat(machine.getDisk().readFile("file")).containsOnly(1);
  }

  private static Disk.File createSyncedFile(Disk disk, String name) throws IOException {
    Disk.File file = disk.create(name, Mode.BUFFERED);
    file.write(0, createBytes(1_000, 1));
    file.sync();
    disk.syncDirectory();
    return file;
  }

  private static ByteBuffer createBytes(int length, int value) {
    byte[] bytes = new byte[length];
    Arrays.fill(bytes, (byte) value);
    return ByteBuffer.wrap(bytes);
  }
}
