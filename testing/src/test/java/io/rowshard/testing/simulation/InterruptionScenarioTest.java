package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createAppend;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Put;
import io.rowshard.client.WriteResult;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.segment.peer.SegmentMethods;
import io.rowshard.simulator.SimulatedDisk.Operation;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Power losses at every step of a flush, a move, a split and a recovery. */
@ForEachSeed
class InterruptionScenarioTest {
  private static final byte[] LOWER_KEY = toBytes("a");

  enum Procedure {
    FLUSH,
    MOVE,
    SPLIT,
    /** A recovery that copies the tail. */
    RECOVERY,
    /** The same, and then the flush that ends the need for the closed log. */
    RECOVERY_AND_FIRST_FLUSH,
    RECOVERY_OF_LONG_TAIL,
    /** A recovery whose flush waits until a put is saved. */
    PENDING_WRITE
  }

  enum Target {
    OWNER,
    NEW_OWNER,
    COORDINATOR
  }

  private final long seed;

  InterruptionScenarioTest(long seed) {
    this.seed = seed;
  }

  /** A step is one disk operation of the target, or one frame that it sends or receives. */
  @ParameterizedTest
  @CsvSource({
    "FLUSH, OWNER",
    "MOVE, OWNER",
    "MOVE, NEW_OWNER",
    "MOVE, COORDINATOR",
    "SPLIT, OWNER",
    "SPLIT, COORDINATOR",
    "RECOVERY, NEW_OWNER",
    "RECOVERY, COORDINATOR",
    "RECOVERY_AND_FIRST_FLUSH, NEW_OWNER",
    "RECOVERY_OF_LONG_TAIL, NEW_OWNER",
    "RECOVERY_OF_LONG_TAIL, COORDINATOR",
    "PENDING_WRITE, NEW_OWNER",
    "PENDING_WRITE, COORDINATOR"
  })
  void survivesPowerLossAtEachStep(Procedure procedure, Target target) {
    // Runs are deterministic, so one without a fault tells the target and its number of steps.
    Run probe = new Run(seed);
    Node owner = probe.scenario.getOwner();
    probe.runProcedure(procedure);
    String host =
        (switch (target) {
              case OWNER -> owner;
              case NEW_OWNER -> probe.scenario.getOwner();
              case COORDINATOR -> probe.scenario.cluster.findActiveCoordinator();
            })
            .getMachine()
            .getHost();

    int stepIndex = 0;
    for (boolean interrupted = true; interrupted; stepIndex++) {
      Run run = new Run(seed);
      run.cutPowerAtStep(host, stepIndex);
      run.runProcedure(procedure);
      interrupted = run.disarm();
      run.verifyData("step " + stepIndex);
    }
    assertThat(stepIndex).isGreaterThan(5);
  }

  /** The flush never completes, while later log segments fill and commits go on. */
  @Test
  void failedFlushReleasesNoLogRecord() {
    Run run = new Run(seed);
    Scenario scenario = run.scenario;
    setRunWritesFailing(scenario, true);
    CompletableFuture<Void> flush = scenario.getAdmin().flushTable(TABLE);
    for (int i = 0; i < 40; i++) {
      scenario.simulation.await(
          scenario.observer.write(new Put(TABLE, toBytes("b" + i)).add("value", new byte[2_000])));
      scenario.simulation.runFor(Duration.ofMillis(100));
    }
    assertThat(flush).isNotDone();
    assertThat(scenario.getCount("storage.flush.failures")).isPositive();

    Node owner = scenario.getOwner();
    owner.getMachine().cutPower();
    setRunWritesFailing(scenario, false);
    scenario.awaitOwnerOtherThan(owner);

    run.verifyData("after the failed flush");
    assertThat(
            scenario
                .simulation
                .await(scenario.observer.scanPage(TABLE, toBytes("b"), toBytes("c"), 100))
                .rows())
        .hasSize(40);
  }

  private static void setRunWritesFailing(Scenario scenario, boolean isFailing) {
    for (Node server : scenario.cluster.getServers()) {
      server
          .getMachine()
          .getDisk()
          .setInterceptor(
              (operation, name) ->
                  isFailing && operation == Operation.SYNC && ReplicaFiles.isUpload(name));
    }
  }

  /** A range with rows in a run and in the log, and an increment whose reply was lost. */
  private static final class Run {
    final Scenario scenario;
    private final Simulation simulation;
    private final CompletableFuture<WriteResult> increment;
    private int remainingStepCount = -1;
    private boolean isHoldingFlushes;
    private String expectedValue = "first";

    Run(long seed) {
      scenario = new Scenario(seed);
      simulation = scenario.simulation;
      scenario.save(createAppend("flushed,"));
      scenario.save(new Put(TABLE, LOWER_KEY).add("flushed", LOWER_KEY));
      scenario.flushTable();
      scenario.save(createAppend("logged"));
      scenario.save(new Put(TABLE, LOWER_KEY).add("logged", LOWER_KEY));
      scenario.blockReplies();
      increment = scenario.client.write(createIncrement(5));
      simulation.runFor(Duration.ofMillis(50));
      scenario.network.setFrameFilter((source, destination, content) -> chooseVerdict(content));
    }

    private Verdict chooseVerdict(ByteBuffer frame) {
      return isHoldingFlushes && Scenario.getMethodId(frame) == SegmentMethods.WRITE_RUN.id()
          ? Verdict.HOLD
          : Verdict.DELIVER;
    }

    void cutPowerAtStep(String host, int stepIndex) {
      Node target = scenario.cluster.findNode(host);
      SimulatedMachine machine = target.getMachine();
      remainingStepCount = stepIndex;
      scenario.cluster.setDiskListener(
          (source, operation) -> {
            if (source == machine) {
              countStep(target);
            }
          });
      scenario.network.setFrameFilter(
          (source, destination, content) -> {
            if (source == machine || destination == machine) {
              simulation.schedule(Duration.ZERO, () -> countStep(target));
            }
            return chooseVerdict(content);
          });
    }

    /** Returns whether the power was cut. */
    boolean disarm() {
      boolean interrupted = remainingStepCount < 0;
      remainingStepCount = -1;
      return interrupted;
    }

    void runProcedure(Procedure procedure) {
      switch (procedure) {
        case FLUSH -> {
          int runCount = Manifests.listRuns(scenario.getRange().getManifest()).size();
          simulation.await(scenario.getAdmin().flushTable(TABLE));
          simulation.runUntil(
              () -> Manifests.listRuns(scenario.getRange().getManifest()).size() > runCount);
        }
        case MOVE -> simulation.await(scenario.startMove(scenario.findOtherServer()));
        case SPLIT -> simulation.await(scenario.startSplit());
        case RECOVERY -> scenario.getOwner().kill();
        case RECOVERY_AND_FIRST_FLUSH -> {
          scenario.getOwner().kill();
          scenario.readRow();
          simulation.await(scenario.getAdmin().flushTable(TABLE));
          simulation.runUntil(() -> !scenario.getRange().getManifest().hasUnflushedReplay());
        }
        case RECOVERY_OF_LONG_TAIL -> {
          scenario.saveLongTail();
          scenario.getOwner().kill();
        }
        case PENDING_WRITE -> {
          scenario.saveLongTail();
          isHoldingFlushes = true;
          scenario.getOwner().kill();
          expectedValue = "pending";
          simulation.await(scenario.observer.write(Scenario.createPut(expectedValue)));
          isHoldingFlushes = false;
          simulation.getMachines().forEach(scenario.network::releaseHeldFrames);
        }
      }
      scenario.readRow();
    }

    void verifyData(String description) {
      scenario.dropRepliesAndHeal();
      assertThat(simulation.await(increment).getLong("count")).as(description).isEqualTo(5);
      assertThat(scenario.save(createIncrement(1)).getLong("count")).as(description).isEqualTo(6);
      assertThat(scenario.readText("value")).as(description).isEqualTo(expectedValue);
      assertThat(scenario.readText("list")).as(description).isEqualTo("flushed,logged");
      assertThat(
              simulation.await(scenario.observer.get(TABLE, LOWER_KEY)).orElseThrow().getColumns())
          .as(description)
          .hasSize(2);
      assertThat(scenario.getCount("coordinator.commits.invalid")).as(description).isZero();
    }

    private void countStep(Node target) {
      if (remainingStepCount-- == 0) {
        target.getMachine().cutPower();
        simulation.schedule(Duration.ofSeconds(3), target::start);
      }
    }
  }
}
