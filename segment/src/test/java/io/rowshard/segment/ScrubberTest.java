package io.rowshard.segment;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.context.SegmentMetrics;
import io.rowshard.segment.format.ReplicaName;
import io.rowshard.segment.replica.Scrubber;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The store has 10 TB, which would take 55 days at the configured rate. */
class ScrubberTest implements Scrubber.Store {
  private static final int FILE_COUNT = 10_000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedMachine machine = simulation.addMachine("server");
  private final SimpleMeterRegistry registry = new SimpleMeterRegistry();
  private final Set<ReplicaName> scrubbedNames = new HashSet<>();
  private long fileBytes = 1_000_000_000;

  @Test
  void passOverALargeStoreTakesTwelveDays() {
    startScrubber();

    simulation.runFor(ofDays(11));
    assertThat(scrubbedNames).hasSizeLessThan(FILE_COUNT);
    simulation.runFor(ofDays(1).plusMinutes(1));
    assertThat(scrubbedNames).hasSize(FILE_COUNT);
  }

  @Test
  void smallFilesAreReadAtABoundedOperationRate() {
    fileBytes = 4_096;
    startScrubber();

    simulation.runFor(ofSeconds(40));

    assertThat(scrubbedNames).hasSizeBetween(630, 650);
  }

  @Test
  void gaugesShowTheProgressAndAgeOfAPass() {
    startScrubber();

    simulation.runFor(ofDays(3));

    assertThat(registry.get("rowshard.segment.scrub.progress").gauge().value())
        .isBetween(0.24, 0.26);
    assertThat(registry.get("rowshard.segment.scrub.pass.age.seconds").gauge().value())
        .isCloseTo((double) ofDays(3).toSeconds(), withinPercentage(1));
  }

  @Test
  void dailyRestartsNeglectNoReplica() {
    for (int day = 0; day < 14; day++) {
      startScrubber();
      simulation.runFor(ofHours(23));
      machine.cutPower();
      simulation.runFor(ofHours(1));
    }

    assertThat(scrubbedNames).hasSize(FILE_COUNT);
  }

  private void startScrubber() {
    registry.clear();
    SimulatedProcess process = machine.startProcess();
    SegmentContext context =
        new SegmentContext(
            SegmentConfig.defaults(),
            process,
            process.getNetwork().getAllocator(),
            new SegmentMetrics(registry));
    new Scrubber(context, this, "runs").schedulePass();
  }

  @Override
  public List<ReplicaName> listNames() {
    return LongStream.rangeClosed(1, FILE_COUNT)
        .mapToObj(fileId -> new ReplicaName(fileId, 0, ReplicaName.Kind.RUN))
        .toList();
  }

  @Override
  public long getFileBytes(ReplicaName name) {
    return fileBytes;
  }

  @Override
  public CompletableFuture<Long> verifyPart(ReplicaName name, long offset) {
    scrubbedNames.add(name);
    return CompletableFuture.completedFuture(fileBytes - offset);
  }

  @Override
  public void markCorrupt(ReplicaName name, Throwable cause) {
    throw new AssertionError(cause);
  }
}
