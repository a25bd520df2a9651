package io.rowshard.server.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.server.ServerMetrics;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class GroupCommitterTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess loop = simulation.addMachine("server").startProcess();
  private final MemoryPool memory = new MemoryPool(8 << 20);
  private final FakeLog log = new FakeLog();
  private boolean hasDueRequests;
  private final GroupCommitter groups =
      new GroupCommitter(
          loop,
          loop.getNetwork().getAllocator(),
          memory,
          log,
          new ServerMetrics(new SimpleMeterRegistry()),
          () -> hasDueRequests,
          () -> {});
  private final List<String> replies = new ArrayList<>();

  private GroupCommitter.Waiter createWaiter(String name) {
    return new GroupCommitter.Waiter() {
      @Override
      public void onCommit() {
        replies.add(name);
      }

      @Override
      public void onAbort() {
        replies.add("aborted " + name);
      }
    };
  }

  private void writeRecord(String name, int delayMillis) {
    groups.getGroup().writeZero(100);
    groups.finishRecord();
    groups.holdForAllRecords(
        createWaiter(name), loop.getMonotonicNanos() + MILLISECONDS.toNanos(delayMillis));
    simulation.runFor(Duration.ofMillis(2));
  }

  @Test
  void recordsShareAGroupUntilTheEarliestIsDue() {
    writeRecord("a", 100);
    writeRecord("b", 10);
    assertThat(log.getGroupCount()).isZero();
    simulation.runFor(Duration.ofMillis(10));
    assertThat(log.getGroupCount()).isOne();
    assertThat(replies).isEmpty();
    assertThat(memory.getUsedBytes()).isEqualTo(200);

    log.completeOldest();
    assertThat(replies).containsExactly("a", "b");
    assertThat(memory.getUsedBytes()).isZero();
  }

  @Test
  void groupIsAppendedOnceAllCollectedRequestsAreDecided() {
    groups.startCollectedRequest();
    groups.finishCollectedRequest();
    groups.startCollectedRequest();
    writeRecord("decided", 100);
    assertThat(log.getGroupCount()).isZero();

    writeRecord("loaded", 100);
    groups.finishCollectedRequest();
    simulation.runFor(Duration.ofMillis(2));
    log.completeOldest();
    assertThat(replies).containsExactly("decided", "loaded");
  }

  @Test
  void dueBatchesOfTwoTransportsShareAGroup() {
    hasDueRequests = true;
    writeCollectedRecord("stream", 100);
    assertThat(log.getGroupCount()).isZero();

    hasDueRequests = false;
    writeCollectedRecord("datagram", 100);
    log.completeOldest();
    assertThat(replies).containsExactly("stream", "datagram");
  }

  @Test
  void lateBatchDelaysAGroupOnlyUntilItIsDue() {
    hasDueRequests = true;
    writeCollectedRecord("stream", 5);
    simulation.runFor(Duration.ofMillis(3));
    assertThat(log.getGroupCount()).isOne();
  }

  private void writeCollectedRecord(String name, int delayMillis) {
    groups.startCollectedRequest();
    writeRecord(name, delayMillis);
    groups.finishCollectedRequest();
    simulation.runFor(Duration.ofMillis(2));
  }

  @Test
  void undecidedRequestDelaysAGroupOnlyUntilItIsDue() {
    groups.startCollectedRequest();
    writeRecord("decided", 5);
    simulation.runFor(Duration.ofMillis(5));
    assertThat(log.getGroupCount()).isOne();
  }

  @Test
  void partialGroupWaitsForACommitWhenThePipelineIsFull() {
    List.of("a", "b", "c", "d").forEach(name -> writeRecord(name, 0));
    assertThat(log.getGroupCount()).isEqualTo(2);
    log.completeOldest();
    assertThat(log.getGroupCount()).isEqualTo(3);
    assertThat(replies).containsExactly("a");
  }

  @Test
  void partialGroupDoesNotWaitForASlowCommit() {
    List.of("a", "b", "c").forEach(name -> writeRecord(name, 0));
    simulation.runFor(Duration.ofMillis(20));
    assertThat(log.getGroupCount()).isEqualTo(3);
  }

  @Test
  void bulkWriterIsLimitedByTheCommitRateAndASmallOnePasses() {
    long slowBytes = measureWindowBytes(Duration.ofMillis(500));
    assertThat(slowBytes).isLessThan(1 << 20);
    assertThat(groups.admits(2 << 10, 2 << 10)).isTrue();

    assertThat(measureWindowBytes(Duration.ofMillis(10))).isGreaterThan(4 * slowBytes);
    assertThat(measureWindowBytes(Duration.ofMillis(500))).isLessThan(1 << 20);
  }

  @Test
  void smallWritersDoNotStarveABulkWriterButAreLimitedToo() {
    while (memory.getUsedBytes() < 2 << 20) {
      addRecord(/* demandBytes= */ 2 << 10);
    }
    assertThat(groups.admits(1 << 20, 1 << 20)).isTrue();

    while (groups.admits(2 << 10, 2 << 10)) {
      addRecord(/* demandBytes= */ 2 << 10);
    }
    assertThat(memory.getUsedBytes()).isLessThan(5 << 20);
  }

  private void addRecord(long demandBytes) {
    long startLogBytes = groups.getLogBytes();
    groups.getGroup().writeZero(16 << 10);
    groups.finishRecord();
    groups.chargeStep(demandBytes, startLogBytes);
  }

  /** Keeps the window full for 30 commits of {@code latency} each, and returns its last size. */
  private long measureWindowBytes(Duration latency) {
    for (int i = 0; i < 30; i++) {
      simulation.runFor(latency);
      log.completeAll();
      while (groups.admits(1 << 20, 1 << 20)) {
        addRecord(/* demandBytes= */ 1 << 20);
      }
    }
    return memory.getUsedBytes();
  }

  @Test
  void readWaitsForABarrierBehindEarlierGroups() {
    writeRecord("write", 0);
    groups.holdForAppendedGroups(createWaiter("read"));
    log.completeOldest();
    assertThat(replies).containsExactly("write");
    log.completeOldest();
    assertThat(replies).containsExactly("write", "read");
    assertThat(log.getGroupCount()).isOne();
  }

  @Test
  void closeAbortsHeldAndLaterRepliesAndReleasesMemory() {
    writeRecord("appended", 0);
    writeRecord("open", 100);
    groups.close();
    groups.holdForAllRecords(createWaiter("later"), 0);
    assertThat(replies).containsExactly("aborted appended", "aborted open", "aborted later");
    assertThat(memory.getUsedBytes()).isZero();
  }
}
