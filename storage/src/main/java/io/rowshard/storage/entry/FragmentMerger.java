package io.rowshard.storage.entry;

import com.google.common.primitives.Longs;
import io.rowshard.storage.entry.EntrySource.Status;
import io.rowshard.storage.entry.VersionMerger.Mode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Merges the versions of one row in column order, a fragment at a time, so that its memory does not
 * depend on the size of the row. The cells are those that {@link VersionMerger} returns. It has the
 * threading rules of {@link EntrySource}.
 */
public final class FragmentMerger {
  /** A source, positioned at a cell. Age 0 is the newest. */
  private static final class Input implements Comparable<Input> {
    final FragmentSource source;
    final int age;
    final VersionCursor cell = new VersionCursor();
    @Nullable Slice deferredColumn;

    Input(FragmentSource source, int age) {
      this.source = source;
      this.age = age;
    }

    Slice getColumn() {
      return deferredColumn == null ? cell.getName() : deferredColumn;
    }

    @Override
    public int compareTo(Input other) {
      int order = getColumn().compare(other.getColumn());
      return order != 0 ? order : Integer.compare(age, other.age);
    }
  }

  private final Mode mode;
  private final long cutoffMillis;
  private final long markerCutoffMillis;
  private final long inputBytes;
  private final PriorityQueue<Input> ready = new PriorityQueue<>();

  /** The inputs that must advance before the next column is known, newest first. */
  private final List<Input> consumed = new ArrayList<>();

  /** The input with the winner so far of a column whose older cells remain to be compared. */
  private @Nullable Input candidate;

  /** Inputs of at least this age are hidden by a newer version. */
  private int hiddenAge = Integer.MAX_VALUE;

  private int versionFlags;
  private long timestampMillis = Long.MIN_VALUE;
  private ByteBuilder output = new ByteBuilder();
  private boolean hasCellFlags;
  private long examinedBytes;

  /** Merges {@code sources}, which are newest first, and drops cells older than the cutoff. */
  public FragmentMerger(List<FragmentSource> sources, Mode mode, long cutoffMillis) {
    this(sources, mode, cutoffMillis, Long.MAX_VALUE);
  }

  /** Also keeps, in any mode, the delete markers written from {@code markerCutoffMillis} on. */
  public FragmentMerger(
      List<FragmentSource> sources, Mode mode, long cutoffMillis, long markerCutoffMillis) {
    this.markerCutoffMillis = markerCutoffMillis;
    this.mode = mode;
    this.cutoffMillis = cutoffMillis;
    inputBytes = FragmentSource.Footprint.sum(sources).versionBytes();
    for (FragmentSource source : sources) {
      consumed.add(new Input(source, consumed.size()));
    }
  }

  /** Allocates the output at once, with a margin for its last cell, and skips its header. */
  private void startFragment(int fragmentBytes) {
    output.extend(
        Version.HEADER_BYTES + (int) Longs.constrainToRange(inputBytes, 0, fragmentBytes * 9L / 8));
    output.truncate(Version.HEADER_BYTES);
  }

  /**
   * Adds cells to the output fragment until it reaches {@code fragmentBytes}, or its input, which
   * includes the cells that are dropped, reaches {@code maxExaminedBytes}.
   *
   * @return {@link Status#READY} if the fragment is complete and input remains, or {@link
   *     Status#EXHAUSTED} if it is the last
   */
  public Status mergeCells(int fragmentBytes, long maxExaminedBytes) throws IOException {
    if (output.getLength() == 0) {
      startFragment(fragmentBytes);
    }
    while (advanceConsumedInputs()) {
      if (ready.isEmpty()) {
        return Status.EXHAUSTED;
      }
      if (output.getLength() - Version.HEADER_BYTES >= fragmentBytes
          || examinedBytes >= maxExaminedBytes) {
        return Status.READY;
      }
      Input newest = ready.remove();
      if (newest.deferredColumn != null) {
        consumed.add(newest);
        break;
      }
      takeCell(newest);
    }
    return Status.NEEDS_FETCH;
  }

  /** Takes the newest remaining cell of the least column, and ends the column if it can. */
  private void takeCell(Input input) {
    Input current = input;
    if (candidate != null) {
      boolean survives = input.cell.survives(candidate.cell);
      consumed.add(survives ? candidate : input);
      current = survives ? input : candidate;
      candidate = null;
    }
    boolean isGuarded = input.cell.hasFlag(Version.CELL_GUARDED);
    if (isGuarded && hasOlderCell(input)) {
      candidate = current;
      return;
    }
    appendCell(current.cell, isGuarded);
    consumed.add(current);
    while (hasOlderCell(input)) {
      consumed.add(ready.remove());
    }
  }

  private boolean hasOlderCell(Input input) {
    return !ready.isEmpty() && ready.element().getColumn().compare(input.getColumn()) == 0;
  }

  /** Returns false if an input needs a fetch. */
  private boolean advanceConsumedInputs() throws IOException {
    int waitingCount = 0;
    for (int index = 0; index < consumed.size(); index++) {
      Input input = consumed.get(index);
      Status status = advanceInput(input);
      if (status == Status.READY) {
        ready.add(input);
      } else if (status == Status.NEEDS_FETCH) {
        consumed.set(waitingCount++, input);
      }
    }
    while (consumed.size() > waitingCount) {
      consumed.remove(consumed.size() - 1);
    }
    return waitingCount == 0;
  }

  private Status advanceInput(Input input) throws IOException {
    input.deferredColumn = null;
    while (input.age < hiddenAge) {
      if (input.deferredColumn != null || input.cell.next()) {
        examinedBytes +=
            Version.CELL_HEADER_BYTES
                + input.getColumn().getLength()
                + input.cell.getValue().getLength();
        return Status.READY;
      }
      input.cell.clear();
      Status status = input.source.next();
      if (status != Status.READY) {
        return status;
      }
      applyHeader(input.source.getFragment(), input.age);
      input.cell.wrap(input.source.getFragment());
      input.deferredColumn = input.source.getDeferredColumn();
    }
    return Status.EXHAUSTED;
  }

  /** Every visible input has passed its header to this method before the first cell is merged. */
  private void applyHeader(Slice fragment, int age) {
    versionFlags |= Version.getFlags(fragment) & ~Version.HAS_CELL_FLAGS;
    timestampMillis = Math.max(timestampMillis, Version.getTimestampMillis(fragment));
    if (Version.hasFlag(fragment, Version.HIDES_OLDER)) {
      hideInputsFrom(age + 1);
    }
  }

  private void hideInputsFrom(int age) {
    hiddenAge = age;
    ready.removeIf(input -> input.age >= age);
  }

  private void appendCell(VersionCursor cell, boolean isGuarded) {
    if (mode.keepsCell(cell, cutoffMillis, markerCutoffMillis)) {
      int cellFlags = mode.getCellFlags(cell, timestampMillis, isGuarded);
      hasCellFlags |= cellFlags != 0;
      cell.appendPrefix(output, cellFlags, cell.getValueLength()).append(cell.getValue());
    }
  }

  /** Returns the least column that is not merged yet, after {@link Status#READY}. */
  public byte[] copyNextColumn() {
    return ready.element().getColumn().toByteArray();
  }

  /** Returns the size of the input that the output fragment has consumed. */
  public long getExaminedBytes() {
    return examinedBytes;
  }

  /** Returns the output fragment, which may have no cell, and starts the next one. */
  public Slice takeFragment() {
    Slice fragment = output.slice(0, new Slice());
    output.truncate(0);
    Version.appendHeader(
        output, versionFlags | (hasCellFlags ? Version.HAS_CELL_FLAGS : 0), timestampMillis);
    output = new ByteBuilder();
    hasCellFlags = false;
    examinedBytes = 0;
    return fragment;
  }

  /** Fetches, in parallel, for every source that needs it. Returns the number of bytes read. */
  public CompletableFuture<Integer> fetch() {
    CompletableFuture<Integer> byteCount = CompletableFuture.completedFuture(0);
    for (Input input : consumed) {
      byteCount = byteCount.thenCombine(input.source.fetch(), Integer::sum);
    }
    return byteCount;
  }
}
