package io.rowshard.testing.simulation;

import static io.rowshard.testing.history.ViolationError.checkInvariant;

import io.rowshard.client.Change;
import io.rowshard.client.ExpiryPolicy;
import io.rowshard.client.Row;
import io.rowshard.client.StartPosition;
import io.rowshard.client.internal.stream.AsyncStreams;
import io.rowshard.client.internal.stream.FetchedBatch;
import io.rowshard.protocol.proto.ChangeCursorRecord;
import io.rowshard.simulator.Simulation;
import io.rowshard.testing.history.Choices;
import io.rowshard.testing.history.Violation.Kind;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads one site's stream through all its roles, and resynchronizes after a gap. Each mutation must
 * be the next write of its row, and no write from before the watermark may be missing.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each last stage handles every outcome.
final class StandbyConsumer {
  /** The error of a server's timestamp, as in the history checker. */
  private static final long MAX_CLOCK_ERROR_MILLIS = 2_500;

  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** What the changes of one row have yielded. */
  private static final class FoldedRow {
    final ReplicatedRow model;
    @Nullable Row row;

    /** The numbers of writes that explain the changes, or null if there has been none. */
    @Nullable BitSet writeCounts;

    FoldedRow(ReplicatedRow model) {
      this.model = model;
    }

    BitSet getWriteCounts() {
      return writeCounts != null ? writeCounts : model.findWriteCounts(Optional.empty());
    }
  }

  private final Simulation simulation;
  private final Choices choices;
  private final Site site;
  private final BooleanSupplier areClocksCorrect;
  private final NavigableMap<byte[], FoldedRow> rowsByKey = new TreeMap<>(Arrays::compareUnsigned);
  private final int maxPauseMillis;
  private final AsyncStreams.Reader reader;
  private boolean isStopped;

  StandbyConsumer(
      Site site, Choices choices, List<ReplicatedRow> rows, BooleanSupplier areClocksCorrect) {
    simulation = site.cluster.getSimulation();
    this.choices = choices;
    this.site = site;
    this.areClocksCorrect = areClocksCorrect;
    rows.forEach(row -> rowsByKey.put(row.key, new FoldedRow(row)));
    maxPauseMillis = choices.chooseInt(50, 3_000);
    reader = site.client.getStreams().createReader(ExpiryPolicy.RESYNC);
  }

  /** Repeats its first call until the site has the stream. */
  void start() {
    if (!isStopped) {
      site.client
          .getStreams()
          .createCursor(StandbySimulation.TABLE, StartPosition.FULL_COPY)
          .whenComplete(
              (cursor, failure) ->
                  simulation.schedule(
                      RETRY_DELAY, failure == null ? () -> pollChanges(cursor) : this::start));
    }
  }

  void stop() {
    isStopped = true;
  }

  private void pollChanges(ChangeCursorRecord cursor) {
    if (isStopped) {
      return;
    }
    reader
        .pollChanges(cursor, choices.chooseDuration(1, 1_000))
        .whenComplete(
            (batch, failure) -> {
              if (failure == null && !isStopped) {
                StandbySimulation.runCheck(simulation, () -> verifyBatch(batch));
              }
              simulation.schedule(
                  choices.chooseDuration(1, maxPauseMillis),
                  () -> pollChanges(failure == null ? batch.cursor() : cursor));
            });
  }

  private void verifyBatch(FetchedBatch batch) {
    batch.decodeChanges().forEach(this::applyChange);
    if (areClocksCorrect.getAsBoolean()) {
      rowsByKey.values().forEach(row -> verifyWatermark(row, batch.watermarkMillis()));
    }
  }

  private void applyChange(Change change) {
    if (change.getType() == Change.Type.RESET) {
      site.cluster.getCounts().increment("standby.stream_resets");
      byte[] startKey = change.getRowKey();
      (change.getEndKey().length == 0
              ? rowsByKey.tailMap(startKey)
              : rowsByKey.subMap(startKey, change.getEndKey()))
          .replaceAll((key, old) -> new FoldedRow(old.model));
      return;
    }
    FoldedRow folded = rowsByKey.get(change.getRowKey());
    if (folded == null) {
      return;
    }
    site.cluster.getCounts().increment("standby.stream_changes");
    BitSet previousCounts = folded.getWriteCounts();
    folded.row = change.applyTo(folded.row);
    BitSet counts = folded.model.findWriteCounts(Optional.ofNullable(folded.row));
    if (change.getType() == Change.Type.MUTATION) {
      counts.and(folded.model.listNextWriteCounts(previousCounts));
    }
    checkInvariant(
        !counts.isEmpty(),
        Kind.MISSING_CHANGE,
        "the stream of site=%s has %s, which does not follow write %s of %s",
        site,
        change,
        previousCounts,
        folded.model);
    folded.writeCounts = counts;
  }

  private void verifyWatermark(FoldedRow folded, long watermarkMillis) {
    int expectedCount = folded.model.countSavedBefore(watermarkMillis - MAX_CLOCK_ERROR_MILLIS);
    int deliveredCount = folded.model.skipWritesWithoutEffect(folded.getWriteCounts().length() - 1);
    checkInvariant(
        deliveredCount >= expectedCount,
        Kind.EARLY_WATERMARK,
        "the stream of site=%s has %s writes of %s, expected %s before watermark_millis=%s",
        site,
        deliveredCount,
        folded.model,
        expectedCount,
        watermarkMillis);
  }
}
