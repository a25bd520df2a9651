package io.rowshard.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class PrioritySemaphoreTest {
  @Test
  void waitersOfEqualPriorityAcquireInArrivalOrder() {
    Simulation simulation = new Simulation(1);
    PrioritySemaphore<String> semaphore =
        new PrioritySemaphore<>(
            simulation.addMachine("server").startProcess(),
            1,
            Comparator.comparingInt(String::length));
    List<String> holders = new ArrayList<>();
    List<String> callers = List.of("first", "bb", "cc", "aa", "z");
    callers.forEach(caller -> semaphore.acquirePermit(caller, () -> holders.add(caller)));

    for (int index = 0; index < callers.size(); index++) {
      assertThat(holders).hasSize(index + 1);
      semaphore.remove(holders.get(index));
      simulation.runFor(Duration.ofSeconds(1));
    }

    assertThat(holders).containsExactly("first", "z", "bb", "cc", "aa");
  }

  @Test
  void passedPermitServesAChainOfWaitersAtOnceWithoutRecursion() {
    int callerCount = 100_000;
    PrioritySemaphore<Integer> semaphore =
        new PrioritySemaphore<>(
            new Simulation(1).addMachine("server").startProcess(),
            1,
            Comparator.<Integer>naturalOrder());
    List<Integer> holders = new ArrayList<>();
    semaphore.acquirePermit(-1, () -> {});
    IntStream.range(0, callerCount)
        .forEach(
            caller ->
                semaphore.acquirePermit(
                    caller,
                    () -> {
                      holders.add(caller);
                      semaphore.passPermit(caller);
                    }));

    semaphore.passPermit(-1);

    assertThat(holders).hasSize(callerCount).isSorted();
    assertThat(semaphore.isIdle()).isTrue();
  }

  @Test
  void permitCostsLogarithmicallyManyComparisons() {
    int callerCount = 4_096;
    Simulation simulation = new Simulation(1);
    AtomicLong comparisonCount = new AtomicLong();
    PrioritySemaphore<Integer> semaphore =
        new PrioritySemaphore<>(
            simulation.addMachine("server").startProcess(),
            1,
            (left, right) -> {
              comparisonCount.incrementAndGet();
              return left.compareTo(right);
            });

    IntStream.range(0, callerCount)
        .forEach(
            caller ->
                semaphore.acquirePermit(
                    caller,
                    () -> {
                      if (caller > 0) {
                        semaphore.remove(caller);
                      }
                    }));
    semaphore.remove(0);
    simulation.runUntil(semaphore::isIdle);

    assertThat(comparisonCount.get()).isLessThan(50L * callerCount);
  }
}
