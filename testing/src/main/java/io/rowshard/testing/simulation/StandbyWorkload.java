package io.rowshard.testing.simulation;

import static io.rowshard.testing.history.ViolationError.checkInvariant;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Lists;
import com.google.common.collect.Table;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.client.ReadOptions;
import io.rowshard.client.Row;
import io.rowshard.client.WriteResult;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.Simulation;
import io.rowshard.testing.history.Choices;
import io.rowshard.testing.history.Violation.Kind;
import io.rowshard.testing.simulation.ReplicatedRow.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes {@link ReplicatedRow}s to whichever site takes them, and checks what each site returns. A
 * row that a site shows must be one of its states, never an older one than before, and at least the
 * one at the site's watermark.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each last stage handles every outcome.
final class StandbyWorkload {
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final Simulation simulation;
  private final Choices choices;
  private final Counts counts;
  private final List<ReplicatedRow> rows = new ArrayList<>();

  /** The number of writes that each site has been seen to have of each row. Not iterated. */
  private final Table<Site, ReplicatedRow, Integer> observedCounts = HashBasedTable.create();

  private List<Site> writtenSites;
  private final Duration meanPause;
  private boolean isWriting;
  private boolean retriesWrites = true;
  private int activeRowCount;

  StandbyWorkload(Simulation simulation, Choices choices, Site primary) {
    this.simulation = simulation;
    this.choices = choices;
    counts = primary.cluster.getCounts();
    writtenSites = List.of(primary);
    int rowCount = choices.chooseInt(8, 80);
    meanPause = Duration.ofMillis(rowCount * 1_000L / choices.chooseInt(20, 100));
    Set<String> keys = new HashSet<>();
    while (rows.size() < rowCount) {
      // Some keys are prefixes of others, and of the bounds of ranges.
      byte[] key =
          Arrays.copyOf(Longs.toByteArray(choices.random().nextLong()), choices.chooseInt(1, 8));
      if (keys.add(Arrays.toString(key))) {
        rows.add(
            new ReplicatedRow(choices.chooseElement(List.of(ReplicatedRow.Kind.values())), key));
      }
    }
  }

  List<ReplicatedRow> getRows() {
    return rows;
  }

  /** Lets a write that one site refuses or leaves unknown try the other. */
  void setWrittenSites(List<Site> sites) {
    writtenSites = sites;
  }

  void startWrites() {
    isWriting = true;
    for (ReplicatedRow row : rows) {
      activeRowCount++;
      scheduleWrite(row, writtenSites.get(0));
    }
  }

  /** Unless {@code retries}, a write whose attempt fails keeps an unknown outcome. */
  void stopWrites(boolean retries) {
    isWriting = false;
    retriesWrites = retries;
  }

  @Nullable String findPendingWrites() {
    return activeRowCount == 0 ? null : activeRowCount + " rows have an unsaved write";
  }

  private void scheduleWrite(ReplicatedRow row, Site site) {
    simulation.schedule(
        Duration.ofNanos(choices.random().nextLong(2 * meanPause.toNanos())),
        () -> {
          if (isWriting) {
            sendWrite(row, row.addStep(choices), site);
          } else {
            activeRowCount--;
          }
        });
  }

  private void sendWrite(ReplicatedRow row, Step step, Site site) {
    site.client
        .write(step.mutation.createCopy())
        .whenComplete(
            (result, failure) -> {
              if (failure == null) {
                step.savedMillis = getNowMillis();
                counts.increment("standby.saved_writes");
                // The other site takes a share of the first attempts, and must refuse them.
                scheduleWrite(
                    row, choices.isChosen(0.05) ? choices.chooseElement(writtenSites) : site);
              } else if (retriesWrites) {
                simulation.schedule(
                    RETRY_DELAY, () -> sendWrite(row, step, choices.chooseElement(writtenSites)));
              } else {
                activeRowCount--;
              }
            });
  }

  long getNowMillis() {
    return SimulatedMachine.START_EPOCH_MILLIS + simulation.getNowNanos() / 1_000_000;
  }

  /** Reads one row, and reports a violation through the simulation. */
  void probeRow(Site site, long watermarkMillis) {
    ReplicatedRow row = choices.chooseElement(rows);
    int minCount = getMinCount(site, row, watermarkMillis);
    site.client
        .get(StandbySimulation.TABLE, row.key)
        .thenAccept(
            found ->
                StandbySimulation.runCheck(
                    simulation, () -> verifyRow(site, row, found, minCount)));
  }

  private int getMinCount(Site site, ReplicatedRow row, long watermarkMillis) {
    return Math.max(
        row.countSavedBefore(watermarkMillis),
        requireNonNullElse(observedCounts.get(site, row), 0));
  }

  private void verifyRow(Site site, ReplicatedRow row, Optional<Row> found, int minCount) {
    int count = row.findWriteCount(found, minCount);
    int anyCount = row.findWriteCount(found, 0);
    checkInvariant(
        anyCount >= 0, Kind.WRONG_REPLICA, "site=%s has no state of %s: %s", site, row, found);
    checkInvariant(
        count >= 0,
        Kind.UNREPLICATED_WRITE,
        "site=%s has %s writes of %s, expected at least %s",
        site,
        anyCount,
        row,
        minCount);
    observedCounts.row(site).merge(row, count, Math::max);
    counts.increment("standby.verified_reads");
  }

  /** Requires every write that was saved before {@code watermarkMillis}, and returns the rows. */
  @CanIgnoreReturnValue
  List<Optional<Row>> verifyRows(Site site, long watermarkMillis) {
    List<Integer> minCounts =
        rows.stream().map(row -> getMinCount(site, row, watermarkMillis)).toList();
    List<Optional<Row>> found =
        StandbySimulation.repeatCall(
            site,
            () ->
                site.client.getAll(
                    StandbySimulation.TABLE,
                    Lists.transform(rows, row -> row.key),
                    ReadOptions.DEFAULT));
    for (int index = 0; index < rows.size(); index++) {
      verifyRow(site, rows.get(index), found.get(index), minCounts.get(index));
    }
    return found;
  }

  /**
   * Repeats every keyed write in order, as workers do after a promotion. Each from before {@code
   * windowStartMillis} must be a duplicate, and the rows must end with each write applied once.
   */
  void replayKeyedWrites(Site site, long windowStartMillis) {
    List<ReplicatedRow> keyedRows =
        rows.stream().filter(ReplicatedRow::hasIdempotencyKeys).toList();
    List<Step> steps = keyedRows.stream().flatMap(row -> row.steps.stream()).toList();
    List<WriteResult> results =
        StandbySimulation.repeatCall(
            site,
            () -> {
              List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
              keyedRows.forEach(row -> writes.addAll(replayRow(site, row)));
              return CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new))
                  .thenApply(unused -> Lists.transform(writes, CompletableFuture::join));
            });
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      checkInvariant(
          step.savedMillis >= windowStartMillis || results.get(index).isDuplicate(),
          Kind.UNREPLICATED_WRITE,
          "site=%s lacks the idempotency key of %s",
          site,
          step.mutation);
    }
    counts.add("standby.replayed_writes", steps.size());
    counts.add(
        "standby.restored_writes",
        results.stream().filter(result -> !result.isDuplicate()).count());
    for (ReplicatedRow row : keyedRows) {
      verifyRow(
          site,
          row,
          StandbySimulation.repeatCall(
              site, () -> site.client.get(StandbySimulation.TABLE, row.key)),
          row.steps.size());
    }
  }

  /** Each write waits for the previous one, so that a failure leaves no gap in the row. */
  private static List<CompletableFuture<WriteResult>> replayRow(Site site, ReplicatedRow row) {
    List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
    CompletableFuture<WriteResult> previous = completedFuture(WriteResult.EMPTY);
    for (Step step : row.steps) {
      previous = previous.thenCompose(unused -> site.client.write(step.mutation.createCopy()));
      writes.add(previous);
    }
    return writes;
  }
}
