package io.rowshard.testing.simulation;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.rowshard.coordinator.metadata.MetadataStore;
import io.rowshard.coordinator.metadata.MetadataStore.Activation;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import io.rowshard.testing.history.Choices;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A linearizable store in place of ZooKeeper. A coordinator can use it while it runs and reaches a
 * majority of the coordinators. It shows every behavior that {@link MetadataStore} allows: a failed
 * commit may apply later, and a deposed coordinator may not be told.
 */
final class SimulatedMetadataStore {
  private static final Duration ELECTION_INTERVAL = Duration.ofMillis(50);
  private static final Duration SESSION_TIMEOUT = Duration.ofSeconds(1);

  private record Candidate(SimulatedProcess process, CompletableFuture<Activation> activation) {}

  private final Simulation simulation;
  private final Choices choices;
  private final List<SimulatedMachine> members;
  private final Consumer<List<Write>> commitListener;
  private final Counts counts;
  private final Map<String, ByteString> entries = new HashMap<>();
  private final List<Candidate> candidates = new ArrayList<>();
  private @Nullable Term latestTerm;
  private long version;
  private double failureProbability;
  private Duration extraLatency = Duration.ZERO;

  SimulatedMetadataStore(
      Simulation simulation,
      List<SimulatedMachine> members,
      Consumer<List<Write>> commitListener,
      Counts counts) {
    this.simulation = simulation;
    this.choices = new Choices(simulation.getRandom());
    this.members = members;
    this.commitListener = commitListener;
    this.counts = counts;
    simulation.schedule(ELECTION_INTERVAL, this::runElection);
  }

  MetadataStore connect(SimulatedProcess process) {
    return new MetadataStore() {
      @Override
      public CompletableFuture<Activation> acquireTerm() {
        Candidate candidate = new Candidate(process, new CompletableFuture<>());
        candidates.add(candidate);
        return candidate.activation;
      }

      @Override
      public Map<String, ByteString> readLocalEntries() {
        return new HashMap<>(entries);
      }
    };
  }

  /** Deletes everything, including commits that are in progress. No coordinator may be running. */
  void erase() {
    entries.clear();
    latestTerm = null;
    version = 0;
  }

  /**
   * Copies the entries now, and returns the action that restores them. It passes them to {@code
   * onRestore}. No coordinator may be running then.
   */
  Runnable prepareRollback(Consumer<List<Write>> onRestore) {
    List<Write> copy =
        new TreeMap<>(entries)
            .entrySet().stream().map(entry -> new Write(entry.getKey(), entry.getValue())).toList();
    long copiedVersion = version;
    return () -> {
      erase();
      version = copiedVersion;
      copy.forEach(write -> entries.put(write.key(), requireNonNull(write.value())));
      onRestore.accept(copy);
    };
  }

  /** Returns the machine of the latest term, unless that has ended. */
  @Nullable SimulatedMachine findLeader() {
    return latestTerm == null || latestTerm.hasEnded ? null : latestTerm.process.getMachine();
  }

  long getStoredBytes() {
    return entries.values().stream().mapToLong(ByteString::size).sum();
  }

  /** Makes each commit end with an unknown result with {@code probability}. */
  void setFailureProbability(double probability) {
    failureProbability = probability;
  }

  void setExtraLatency(Duration latency) {
    extraLatency = latency;
  }

  /** Allows another term. The holder of the current one learns of this late, or never. */
  void expireTerm() {
    Term term = latestTerm;
    if (term != null && !term.hasEnded) {
      term.hasEnded = true;
      if (choices.isChosen(0.8)) {
        runLater(term.process, choices.chooseDuration(1, 3_000), () -> term.end.complete(null));
      } else {
        runLater(term.process, SESSION_TIMEOUT.multipliedBy(10), () -> term.end.complete(null));
      }
    }
  }

  private void runElection() {
    simulation.schedule(ELECTION_INTERVAL, this::runElection);
    Term term = latestTerm;
    if (term != null && !term.hasEnded) {
      if (hasQuorum(term.process)) {
        term.lastContactNanos = simulation.getNowNanos();
      } else if (simulation.getNowNanos() - term.lastContactNanos > SESSION_TIMEOUT.toNanos()) {
        expireTerm();
      }
      return;
    }
    candidates.removeIf(candidate -> !candidate.process.isAlive());
    List<Candidate> eligible = candidates.stream().filter(each -> hasQuorum(each.process)).toList();
    if (!eligible.isEmpty()) {
      Candidate winner = choices.chooseElement(eligible);
      candidates.remove(winner);
      latestTerm = new Term(winner.process);
      Activation activation = new Activation(latestTerm, version, new HashMap<>(entries));
      runLater(winner.process, chooseLatency(), () -> winner.activation.complete(activation));
    }
  }

  private boolean hasQuorum(SimulatedProcess process) {
    if (!isRunning(process)) {
      return false;
    }
    return members.stream().filter(member -> isConnected(process, member)).count()
        > members.size() / 2;
  }

  private boolean isConnected(SimulatedProcess process, SimulatedMachine member) {
    SimulatedNetwork network = simulation.getNetwork();
    return isRunning(member.findProcess())
        && network.isReachable(process.getMachine(), member)
        && network.isReachable(member, process.getMachine());
  }

  private static boolean isRunning(@Nullable SimulatedProcess process) {
    return process != null && process.isAlive() && !process.isPaused();
  }

  private Duration chooseLatency() {
    return choices.chooseDuration(1, 5).plus(extraLatency);
  }

  private void runLater(SimulatedProcess process, Duration delay, Runnable task) {
    simulation.schedule(delay, () -> process.execute(task));
  }

  private long applyWrites(List<Write> writes) {
    for (Write write : writes) {
      if (write.value() == null) {
        entries.remove(write.key());
      } else {
        entries.put(write.key(), write.value());
      }
    }
    counts.increment("metadata.commits");
    counts.add("metadata.records", writes.size());
    commitListener.accept(writes);
    version += choices.chooseCount(1, 3);
    return version;
  }

  private final class Term implements MetadataStore.Term {
    final SimulatedProcess process;
    final CompletableFuture<Void> end = new CompletableFuture<>();
    long lastContactNanos = simulation.getNowNanos();
    boolean hasEnded;
    private boolean isCommitOutstanding;

    Term(SimulatedProcess process) {
      this.process = process;
    }

    @Override
    public CompletableFuture<Long> commit(List<Write> writes) {
      checkState(!isCommitOutstanding, "the previous commit is outstanding or has failed");
      checkArgument(
          writes.stream().map(Write::key).distinct().count() == writes.size(),
          "a batch repeats a key");
      for (Write write : writes) {
        checkArgument(
            write.value() == null || write.value().size() <= MetadataStore.MAX_VALUE_BYTES,
            "the value of key %s is too large",
            write.key());
      }
      isCommitOutstanding = true;
      List<Write> batch = List.copyOf(writes);
      CompletableFuture<Long> result = new CompletableFuture<>();
      simulation.schedule(chooseLatency(), () -> decideCommit(batch, result));
      return result;
    }

    @Override
    public CompletableFuture<Void> getEndFuture() {
      return end;
    }

    @Override
    public List<Integer> listLaggingMembers(long olderVersion) {
      return IntStream.range(0, members.size())
          .filter(index -> version <= olderVersion || !isConnected(process, members.get(index)))
          .boxed()
          .toList();
    }

    @Override
    public void close() {
      hasEnded = true;
    }

    private void decideCommit(List<Write> writes, CompletableFuture<Long> result) {
      if (latestTerm == this && hasQuorum(process) && !choices.isChosen(failureProbability)) {
        long committedVersion = applyWrites(writes);
        runLater(
            process,
            chooseLatency(),
            () -> {
              isCommitOutstanding = false;
              result.complete(committedVersion);
            });
        return;
      }
      counts.increment(latestTerm == this ? "metadata.unknown_results" : "metadata.stale_commits");
      simulation.schedule(
          choices.chooseDuration(1, 200),
          () -> {
            if (latestTerm == this) {
              counts.increment("metadata.unknown_results.applied");
              applyWrites(writes);
            }
          });
      IOException failure = new IOException("the result of the commit is unknown");
      runLater(
          process, choices.chooseDuration(1, 500), () -> result.completeExceptionally(failure));
    }
  }
}
