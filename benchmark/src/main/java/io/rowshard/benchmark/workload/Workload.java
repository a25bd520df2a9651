package io.rowshard.benchmark.workload;

import io.rowshard.benchmark.backend.ClientSettings;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Everything that determines a run. All processes of a run have equal workloads.
 *
 * @param runId part of every row key, so that runs can share tables
 */
public record Workload(
    int runId,
    long seed,
    String shape,
    Tables tables,
    Traffic traffic,
    Rows rows,
    ClientSettings client,
    Phases phases,
    Checks checks,
    @Nullable SmallBuffers smallBuffers) {

  /** Additional clients, reported separately, whose buffers a slow server can fill. */
  public record SmallBuffers(int clientCount, long bufferBytes) {}

  /**
   * Who writes what, and how often.
   *
   * @param rowsPerSecond summed over all clients; zero selects a closed loop
   * @param synchronous in a closed loop, whether a client waits for each write's outcome
   * @param deviceKeys whether one client writes all puts of a device, whose keys then ascend
   * @param watchedFraction the share of writes that are directed to a watched server during its
   *     watch
   */
  public record Traffic(
      int clientCount,
      double rowsPerSecond,
      boolean synchronous,
      double incrementFraction,
      double appendFraction,
      double getsPerWrite,
      double scansPerWrite,
      int counterCount,
      int appendRowCount,
      boolean sequentialKeys,
      boolean deviceKeys,
      boolean idempotencyKeys,
      double watchedFraction) {
    /** Returns an open loop of puts, without reads. */
    public static Traffic ofPuts(int clientCount, double rowsPerSecond, double watchedFraction) {
      return new Traffic(
          clientCount,
          rowsPerSecond,
          /* synchronous= */ false,
          /* incrementFraction= */ 0,
          /* appendFraction= */ 0,
          /* getsPerWrite= */ 0,
          /* scansPerWrite= */ 0,
          /* counterCount= */ 1,
          /* appendRowCount= */ 1,
          /* sequentialKeys= */ false,
          /* deviceKeys= */ false,
          /* idempotencyKeys= */ false,
          watchedFraction);
    }
  }

  /**
   * The contents of writes.
   *
   * @param fixedSize whether every put has exactly the mean size and column count
   */
  public record Rows(
      int meanRowBytes,
      int meanColumnCount,
      boolean fixedSize,
      boolean incompressible,
      int appendBytes) {}

  /** How puts are verified. Counters and appends are verified in full unless it is {@code NONE}. */
  public enum VerifyMode {
    /** A scan of the whole table after the load. */
    ALL,
    /** A sample, and all puts to watched servers, each read back during the load. */
    SAMPLED,
    NONE;

    /** Returns the name on the command line. */
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * What is verified and reported separately.
   *
   * @param delaySeconds from the outcome of a sampled put to its verification
   */
  public record Checks(
      VerifyMode mode, double sampleFraction, int delaySeconds, List<Watch> watches) {}
}
