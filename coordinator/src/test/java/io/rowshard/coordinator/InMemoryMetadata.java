package io.rowshard.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.rowshard.coordinator.metadata.MetadataStore;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.simulator.SimulatedProcess;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A metadata store for the simulator, whose commits a test can delay or fail. */
final class InMemoryMetadata {
  private static final long LATENCY_NANOS = MILLISECONDS.toNanos(2);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  /** What happens to a commit. */
  enum Mode {
    NORMAL,
    DELAYED,
    FAIL_BEFORE_APPLYING,
    FAIL_AFTER_APPLYING
  }

  final Map<String, ByteString> entries = new TreeMap<>();
  Mode mode = Mode.NORMAL;
  long version;
  long maxBatchBytes;

  /** Added to a commit's latency for each of its writes. */
  long nanosPerWrite;

  /** The last version that the coordinator with index 2 can sync. */
  long maxSyncedVersion = Long.MAX_VALUE;

  /** The highest cluster version that the coordinator with index 2 supports. */
  ClusterVersion lastMemberVersion = ClusterVersion.LATEST;

  private MemoryTerm currentTerm;

  MetadataStore connect(SimulatedProcess process) {
    return new MetadataStore() {
      @Override
      public CompletableFuture<Activation> acquireTerm() {
        CompletableFuture<Activation> activation = new CompletableFuture<>();
        pollForTerm(process, activation);
        return activation;
      }

      @Override
      public Map<String, ByteString> readLocalEntries() {
        return new HashMap<>(entries);
      }
    };
  }

  /** Lets another coordinator take over, without telling the current one. */
  void expireTerm() {
    currentTerm = null;
  }

  private void pollForTerm(
      SimulatedProcess process, CompletableFuture<MetadataStore.Activation> activation) {
    process.schedule(
        POLL_INTERVAL_NANOS,
        () -> {
          if (currentTerm != null && currentTerm.process.isAlive()) {
            pollForTerm(process, activation);
          } else {
            currentTerm = new MemoryTerm(process);
            activation.complete(
                new MetadataStore.Activation(currentTerm, version, new HashMap<>(entries)));
          }
        });
  }

  private final class MemoryTerm implements MetadataStore.Term {
    final SimulatedProcess process;

    MemoryTerm(SimulatedProcess process) {
      this.process = process;
    }

    @Override
    public CompletableFuture<Long> commit(List<Write> writes) {
      maxBatchBytes =
          Math.max(
              maxBatchBytes,
              writes.stream()
                  .mapToLong(write -> write.value() == null ? 0 : write.value().size())
                  .sum());
      CompletableFuture<Long> result = new CompletableFuture<>();
      process.schedule(
          LATENCY_NANOS + nanosPerWrite * writes.size(), () -> applyWrites(writes, result));
      return result;
    }

    private void applyWrites(List<Write> writes, CompletableFuture<Long> result) {
      if (mode == Mode.DELAYED) {
        process.schedule(LATENCY_NANOS, () -> applyWrites(writes, result));
        return;
      }
      if (currentTerm == this && mode != Mode.FAIL_BEFORE_APPLYING) {
        writes.forEach(write -> entries.compute(write.key(), (key, previous) -> write.value()));
        version++;
      }
      if (currentTerm == this && mode == Mode.NORMAL) {
        result.complete(version);
      } else {
        mode = Mode.NORMAL;
        result.completeExceptionally(new IOException("the connection was lost"));
      }
    }

    @Override
    public CompletableFuture<Void> getEndFuture() {
      return new CompletableFuture<>();
    }

    @Override
    public List<Integer> listLaggingMembers(long startVersion) {
      return Math.min(version, maxSyncedVersion) > startVersion ? List.of() : List.of(2);
    }

    @Override
    public int getMaxClusterVersion(int index) {
      return (index == 2 ? lastMemberVersion : ClusterVersion.LATEST).getNumber();
    }

    @Override
    public void close() {
      if (currentTerm == this) {
        currentTerm = null;
      }
    }
  }
}
