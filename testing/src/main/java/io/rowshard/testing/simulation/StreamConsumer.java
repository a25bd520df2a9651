package io.rowshard.testing.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.client.Change;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.ExpiryPolicy;
import io.rowshard.client.RowshardException;
import io.rowshard.client.StartPosition;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.stream.AsyncStreams;
import io.rowshard.client.internal.stream.Cursors;
import io.rowshard.client.internal.stream.FetchedBatch;
import io.rowshard.protocol.proto.ChangeCursorRecord;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.testing.history.ChangeHistory;
import io.rowshard.testing.history.Choices;
import io.rowshard.testing.history.Violation.Kind;
import io.rowshard.testing.history.ViolationError;
import io.rowshard.testing.simulation.workload.WorkloadContext;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads one table's stream through whichever session a simulated client has, so that it shares that
 * client's faults. It commits each batch with its cursor, except for some that it loses, and keeps
 * dividing its cursor among a varying number of readers.
 */
final class StreamConsumer {
  /** A reader of some keys, and the cursor that was committed for them. */
  private static final class Part {
    ChangeCursorRecord cursor;
    AsyncStreams.@Nullable Reader reader;
    boolean isPolling;

    /** Whether it has delivered all changes up to some time after its reader was opened. */
    boolean hasCaughtUp;

    Part(ChangeCursorRecord cursor) {
      this.cursor = cursor;
    }
  }

  final ChangeHistory history;
  private final String table;
  private final StartPosition start;
  private final WorkloadContext context;
  private final Supplier<ClientCore> client;
  private final BooleanSupplier mayExpire;
  private final Choices choices;
  private final int maxIntervalMillis;
  private ExpiryPolicy policy;
  private @Nullable ClientCore core;

  /** Empty until the cursor is created. A new list discards the outcomes of all pending calls. */
  private List<Part> parts = List.of();

  private boolean isCreating;
  private boolean isRunning;
  private boolean isSettling;
  private int generation;
  private String lastProblem = "no batch has arrived";

  /** {@code mayExpire} tells whether changes may have been dropped before they were read. */
  StreamConsumer(
      String table,
      StartPosition start,
      WorkloadContext context,
      Supplier<ClientCore> client,
      BooleanSupplier mayExpire) {
    this.table = table;
    this.start = start;
    this.context = context;
    this.client = client;
    this.mayExpire = mayExpire;
    choices = context.choices();
    maxIntervalMillis = choices.chooseInt(20, 8_000);
    policy = choices.chooseElement(List.of(ExpiryPolicy.values()));
    history =
        new ChangeHistory(
            table,
            start,
            context.recorder(),
            () ->
                SimulatedMachine.START_EPOCH_MILLIS
                    + NANOSECONDS.toMillis(context.simulation().getNowNanos()));
  }

  boolean hasCursor() {
    return !parts.isEmpty();
  }

  void start() {
    isRunning = true;
    runStep(++generation);
  }

  void stop() {
    isRunning = false;
    generation++;
    replaceParts(listCursors());
  }

  /** Starts again with new readers and without delays, so that {@link #findLag} can end. */
  void startCatchingUp() {
    stop();
    isSettling = true;
    start();
  }

  /** Returns why a change from before {@link #startCatchingUp} may be undelivered, or null. */
  @Nullable String findLag() {
    return hasCursor() && parts.stream().allMatch(part -> part.hasCaughtUp)
        ? null
        : "a consumer of table %s from %s does not catch up: %s"
            .formatted(table, start, lastProblem);
  }

  private List<ChangeCursorRecord> listCursors() {
    return parts.stream().map(part -> part.cursor).toList();
  }

  private void replaceParts(List<ChangeCursorRecord> cursors) {
    parts =
        cursors.stream()
            .map(cursor -> new Part(Cursors.decodeCursor(Cursors.encodeCursor(cursor))))
            .toList();
  }

  private void runStep(int stepGeneration) {
    if (stepGeneration != generation) {
      return;
    }
    ClientCore currentCore = client.get();
    if (!currentCore.equals(core)) {
      core = currentCore;
      isCreating = false;
      replaceParts(listCursors());
    }
    if (!hasCursor()) {
      createCursor(currentCore);
    } else if (!isSettling && choices.isChosen(0.03)) {
      redistributeKeys(currentCore);
    }
    parts.forEach(this::pollChanges);
    context
        .simulation()
        .schedule(
            choices.chooseDuration(10, isSettling ? 100 : maxIntervalMillis),
            () -> runStep(stepGeneration));
  }

  private void createCursor(ClientCore current) {
    if (!isCreating) {
      isCreating = true;
      long requestTick = history.takeRequestTick();
      context.observeCall(
          current.getStreams().createCursor(table, start),
          cursor -> {
            if (!hasCursor()) {
              history.recordStart(requestTick);
              replaceParts(List.of(cursor));
            }
          },
          failure -> {
            isCreating = false;
            checkFailure(failure);
          });
    }
  }

  /** Discards the new parts if a batch was committed while they were computed. */
  private void redistributeKeys(ClientCore current) {
    List<ChangeCursorRecord> cursors = listCursors();
    context.observeCall(
        current.getStreams().splitCursor(Cursors.mergeCursors(cursors), choices.chooseCount(1, 3)),
        split -> {
          if (cursors.equals(listCursors())) {
            context.counts().increment("stream.cursor_splits");
            replaceParts(split);
          }
        },
        this::checkFailure);
  }

  private void pollChanges(Part part) {
    if (part.isPolling || !isRunning) {
      return;
    }
    if (part.reader == null) {
      part.reader = requireNonNull(core).getStreams().createReader(policy);
    }
    part.isPolling = true;
    context.observeCall(
        part.reader.pollChanges(part.cursor, choices.chooseDuration(1, 1_000)),
        batch -> {
          part.isPolling = false;
          if (parts.contains(part) && (isSettling || !choices.isChosen(0.05))) {
            commitBatch(part, batch);
          }
        },
        failure -> {
          part.isPolling = false;
          if (failure.getCode() == ErrorCode.CURSOR_EXPIRED && mayExpire.getAsBoolean()) {
            context.counts().increment("stream.expired_cursors");
            policy = ExpiryPolicy.RESYNC;
            part.reader = null;
          } else {
            checkFailure(failure);
          }
        });
  }

  private void commitBatch(Part part, FetchedBatch batch) {
    List<Change> changes = batch.decodeChanges();
    changes.forEach(
        change ->
            context
                .counts()
                .increment("stream.changes." + change.getType().name().toLowerCase(Locale.ROOT)));
    history.addBatch(changes, batch.cursor(), batch.watermarkMillis());
    if (history.getResetCount() > 0 && !mayExpire.getAsBoolean()) {
      reportViolation(Kind.MISSING_CHANGE, "a reset within the retention");
    }
    part.cursor = batch.cursor();
    part.hasCaughtUp = batch.watermarkMillis() != 0;
    lastProblem = String.valueOf(batch.delayReason());
    if (!changes.isEmpty() && (isSettling || choices.isChosen(0.7))) {
      pollChanges(part);
    }
  }

  private void checkFailure(RowshardException failure) {
    lastProblem = String.valueOf(failure.getMessage());
    if (failure.getCode() == ErrorCode.CURSOR_EXPIRED) {
      reportViolation(Kind.MISSING_CHANGE, lastProblem);
    } else if (failure.getCode() != ErrorCode.TIMEOUT
        && failure.getCode() != ErrorCode.CLIENT_CLOSED
        && failure.getCode() != ErrorCode.TIME_UNCONFIRMED) {
      reportViolation(Kind.INVALID_OUTCOME, failure.getCode() + ": " + lastProblem);
    }
  }

  private void reportViolation(Kind kind, String problem) {
    String message = "a consumer of table %s from %s got %s".formatted(table, start, problem);
    context.simulation().fail(message, new ViolationError(kind, message));
  }
}
