package io.rowshard.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.proto.RunFooter;
import io.rowshard.protocol.proto.SourceProgress.CopyPoint;
import io.rowshard.protocol.proto.StatePage;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.segment.RunFiles.Priority;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.ColumnSet;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.Direction;
import io.rowshard.storage.entry.EntryCursor;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.EntrySource;
import io.rowshard.storage.entry.EntrySource.Status;
import io.rowshard.storage.entry.FragmentMerger;
import io.rowshard.storage.entry.FragmentSource;
import io.rowshard.storage.entry.MergingCursor;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.entry.VersionMerger;
import io.rowshard.storage.entry.VersionMerger.Mode;
import io.rowshard.storage.memtable.Memtable;
import io.rowshard.storage.memtable.MemtableSnapshot;
import io.rowshard.storage.memtable.MemtableSource;
import io.rowshard.storage.run.Futures;
import io.rowshard.storage.run.Run;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Builds one {@link StatePage} from a snapshot of a range. Unlike a scan for a client, it returns
 * stored entries: with delete markers and expiry timestamps, and then the idempotency keys. It
 * merges on a background thread, and reads at background priority.
 */
final class StateScan {
  /** Why a merge step ended. */
  private enum Step {
    NEEDS_FETCH,
    AT_LARGE_ENTRY,
    FINISHED
  }

  /** A page ends, even with no entry, after this many times its limit in input. */
  private static final int EXAMINED_BYTES_FACTOR = 4;

  /** Keeps every delete marker that a merge has not dropped yet. */
  private static final long MARKER_CUTOFF_MILLIS = Long.MIN_VALUE;

  /** A large cell is held as it is stored, decompressed, merged, and in the page. */
  private static final int CELL_COPY_COUNT = 4;

  /** The most by which LZ4 shrinks its input. */
  private static final int MAX_COMPRESSION_RATIO = 255;

  private final EventLoop loop;
  private final MemoryPool memory;
  private final long rangeId;
  private final byte[] startRowKey;
  private final byte[] endRowKey;
  private final CopyPoint start;
  private final int byteLimit;
  private final boolean isKeysOnly;
  private final Namespace namespace;
  private final long cutoffMillis;
  private final List<MemtableSnapshot> memtables;
  private final MergingCursor cursor;
  private final VersionMerger merger = new VersionMerger(MARKER_CUTOFF_MILLIS);
  private final ByteBuilder output = new ByteBuilder();
  private final StatePage.Builder page = StatePage.newBuilder();
  private final CompletableFuture<StatePage> result = new CompletableFuture<>();
  private @Nullable FragmentMerger largeEntry;

  /** The memory of the last large entry, whose cell stays in {@link #output}. */
  private MemoryPool.@Nullable Reservation entryMemory;

  private long examinedBytes;

  /**
   * Reads the entries of the rows in {@code [startRowKey, endRowKey)} from {@code start} on.
   *
   * @param isKeysOnly whether each stored entry key is returned with an empty value
   */
  static CompletableFuture<StatePage> readPage(
      RangeState state,
      ByteString startRowKey,
      ByteString endRowKey,
      CopyPoint start,
      int byteLimit,
      boolean isKeysOnly) {
    return state.tasks.runTask(
        () -> {
          StateScan scan =
              new StateScan(state, startRowKey, endRowKey, start, byteLimit, isKeysOnly);
          scan.submitStep();
          return scan.result;
        });
  }

  /** See {@link ChangeSource#estimateStateBytes}. */
  static long estimateBytes(RangeState state) {
    long byteCount = state.getMemtables().stream().mapToLong(Memtable::getMemoryBytes).sum();
    for (Run run : state.getRuns()) {
      RunFooter footer = run.peekFooter();
      byteCount +=
          footer == null
              ? MAX_COMPRESSION_RATIO * run.getInfo().getFile().getLength()
              : footer.getRows().getRawBytes() + footer.getIdempotencyKeys().getRawBytes();
    }
    return byteCount;
  }

  private StateScan(
      RangeState state,
      ByteString startRowKey,
      ByteString endRowKey,
      CopyPoint start,
      int byteLimit,
      boolean isKeysOnly) {
    loop = state.engine.loop();
    memory = state.engine.singlePageReads();
    rangeId = state.rangeId;
    this.startRowKey = startRowKey.toByteArray();
    this.endRowKey = endRowKey.toByteArray();
    this.start = start;
    this.byteLimit = byteLimit;
    this.isKeysOnly = isKeysOnly;
    namespace = CopyPoints.getNamespace(start);
    // Idempotency keys do not sort by row key alone, so no upper bound selects those of a span.
    byte[] endKey =
        namespace.getUpperBound(namespace == Namespace.ROW ? this.endRowKey : Bytes.EMPTY);
    byte[] lowerBound =
        Collections.max(
            List.of(namespace.getLowerBound(this.startRowKey), start.getEntryKey().toByteArray()),
            Arrays::compareUnsigned);
    byte[] startKey = Collections.min(List.of(lowerBound, endKey), Arrays::compareUnsigned);
    Cutoffs cutoffs = state.clock.readRetentionCutoffs();
    cutoffMillis = cutoffs.getCutoffMillis(namespace);
    page.setCutoffMillis(
        Math.max(cutoffMillis, state.clock.readCutoffs().getCutoffMillis(namespace)));
    StorageConfig config = state.engine.config();
    memtables = state.getMemtables().stream().map(Memtable::openSnapshot).toList();
    List<EntrySource> sources = new ArrayList<>();
    for (MemtableSnapshot memtable : memtables) {
      sources.add(
          new MemtableSource(
              memtable,
              startKey,
              endKey,
              Direction.ASCENDING,
              config.getLargeEntryBytes(),
              ColumnSet.ALL));
    }
    List<Run> runs = RangeState.selectLiveRuns(state.getRuns(), namespace, cutoffs);
    int fetchBytes = config.getMergeFetchBytes(Math.max(1, runs.size()));
    for (Run run : runs) {
      sources.add(
          run.openSource(
              startKey,
              endKey,
              Math.min(fetchBytes, 1 + byteLimit / runs.size()),
              fetchBytes,
              Priority.BACKGROUND));
    }
    cursor = new MergingCursor(sources);
  }

  private void submitStep() {
    CompletableFuture<Void> grant =
        entryMemory == null ? CompletableFuture.completedFuture(null) : entryMemory.awaitExcess();
    loop.observe(
        grant.thenCompose(unused -> loop.submit(EventLoop.Pool.READ, this::addEntries)),
        this::handleStep,
        this::fail);
  }

  private void handleStep(Step step) {
    switch (step) {
      case NEEDS_FETCH ->
          loop.observe(
              largeEntry == null ? cursor.fetch() : largeEntry.fetch(),
              byteCount -> submitStep(),
              this::fail);
      case AT_LARGE_ENTRY ->
          loop.observe(
              Futures.collectAll(cursor.openFragments()), this::startLargeEntry, this::fail);
      case FINISHED -> {
        releaseResources();
        result.complete(
            page.setEntries(
                    UnsafeByteOperations.unsafeWrap(output.getArray(), 0, output.getLength()))
                .build());
      }
    }
  }

  private void fail(IOException failure) {
    releaseResources();
    result.completeExceptionally(failure);
  }

  private void releaseResources() {
    memtables.forEach(MemtableSnapshot::close);
    releaseEntryMemory();
  }

  private void releaseEntryMemory() {
    if (entryMemory != null) {
      entryMemory.release();
    }
  }

  private void startLargeEntry(List<FragmentSource> versions) {
    ColumnSet columns = isAtPartialRow() ? ColumnSet.createFrom(start.getColumn()) : ColumnSet.ALL;
    largeEntry =
        new FragmentMerger(
            columns.restrictSources(versions), Mode.COMPLETE, cutoffMillis, MARKER_CUTOFF_MILLIS);
    FragmentSource.Footprint footprint = FragmentSource.Footprint.sum(versions);
    releaseEntryMemory();
    entryMemory =
        memory.reserve(
            rangeId,
            footprint.bufferBytes() + (long) CELL_COPY_COUNT * footprint.maxDeferredBytes());
    loop.observe(entryMemory.awaitGrant(), unused -> submitStep(), this::fail);
  }

  private boolean isAtPartialRow() {
    return CopyPoints.isWithinRow(start, cursor.getKey());
  }

  private Step addEntries() throws IOException {
    Step step;
    do {
      step = largeEntry == null ? addNextEntry() : addFragment(largeEntry);
    } while (step == null);
    return step;
  }

  /** Returns null if the page continues. */
  private @Nullable Step addNextEntry() throws IOException {
    Status status = cursor.next();
    if (status == Status.NEEDS_FETCH) {
      return Step.NEEDS_FETCH;
    }
    if (status == Status.EXHAUSTED) {
      if (namespace == Namespace.ROW) {
        page.setNext(CopyPoints.FIRST_IDEMPOTENCY_KEY);
      }
      return Step.FINISHED;
    }
    if (output.getLength() >= byteLimit
        || examinedBytes >= (long) EXAMINED_BYTES_FACTOR * byteLimit) {
      page.setNext(CopyPoints.create(cursor.getKey()));
      return Step.FINISHED;
    }
    examinedBytes += cursor.getInputBytes();
    if (!isInSpan(cursor.getKey())) {
      return null;
    }
    if (isKeysOnly) {
      EntryCursor.append(output, cursor.getKey(), new Slice());
    } else if (cursor.hasLargeVersion()
        || isAtPartialRow()
        || Slice.sumLengths(cursor.getVersions()) > byteLimit) {
      return Step.AT_LARGE_ENTRY;
    } else {
      Slice version = merger.merge(cursor.getVersions(), Mode.COMPLETE, cutoffMillis);
      if (version != null) {
        addEntry(version);
      }
    }
    return null;
  }

  private boolean isInSpan(Slice key) {
    if (EntryKey.isHashed(key)) {
      return true;
    }
    Slice rowKey = EntryKey.sliceRowKey(key, new Slice());
    return rowKey.compare(startRowKey) >= 0
        && (endRowKey.length == 0 || rowKey.compare(endRowKey) < 0);
  }

  /** Returns null if the entry has ended. An idempotency key's is never divided. */
  private @Nullable Step addFragment(FragmentMerger entry) throws IOException {
    int fragmentBytes = namespace == Namespace.ROW ? byteLimit : Limits.MAX_MUTATION_BYTES;
    // A limit on the input could end each page before the same large cell.
    Status status = entry.mergeCells(fragmentBytes, /* maxExaminedBytes= */ Long.MAX_VALUE);
    if (status == Status.NEEDS_FETCH) {
      return Step.NEEDS_FETCH;
    }
    examinedBytes += entry.getExaminedBytes();
    if (status == Status.READY) {
      page.setNext(
          CopyPoints.create(cursor.getKey()).toBuilder()
              .setColumn(ByteString.copyFrom(entry.copyNextColumn())));
    }
    Slice fragment = entry.takeFragment();
    if (fragment.getLength() > Version.HEADER_BYTES || status == Status.READY) {
      addEntry(fragment);
    }
    largeEntry = null;
    return status == Status.READY ? Step.FINISHED : null;
  }

  /** An entry replaces the standby's, unless it continues a row. */
  private void addEntry(Slice version) {
    EntryCursor.append(output, cursor.getKey(), version);
    int flags = Version.getFlags(version) & ~Version.HIDES_OLDER;
    output.getArray()[output.getLength() - version.getLength()] =
        (byte) (isAtPartialRow() ? flags : flags | Version.HIDES_OLDER);
  }
}
