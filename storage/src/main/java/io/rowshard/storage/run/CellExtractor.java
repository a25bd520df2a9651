package io.rowshard.storage.run;

import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.CellSeeker;
import io.rowshard.storage.entry.EntryCursor;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.HeapVersion;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import java.io.IOException;

/**
 * Answers {@link CellRequest}s from the blocks of one run, and caches the versions that they name.
 * It does no I/O, and is used by one thread at a time.
 */
final class CellExtractor {
  private static final int MAX_NARROW_VERSION_BYTES = 128;

  private final Run run;
  private final ValueBudget budget;
  private final CellSeeker cell = new CellSeeker();

  CellExtractor(Run run, ValueBudget budget) {
    this.run = run;
    this.budget = budget;
  }

  /** Removes the requests that are finished or that the cache answers. Returns whether all are. */
  boolean answerFromCache(LookupTarget target) {
    target
        .requests()
        .removeIf(
            request -> {
              if (request.isFinished()) {
                return true;
              }
              HeapVersion version = run.peekCached(request.id.key(), target.getCacheOffset());
              if (version != null) {
                answerRequest(request, version);
              }
              return version != null;
            });
    return target.requests().isEmpty();
  }

  /**
   * Decodes {@code target}, which is at {@code offset} of {@code array}, and answers its requests.
   */
  void answerFromBlock(LookupTarget target, byte[] array, int offset, ByteBuilder decoded)
      throws IOException {
    Sections.decodeBlock(array, offset, target.length(), decoded);
    EntryCursor entry = new EntryCursor().wrap(decoded.getArray(), 0, decoded.getLength());
    boolean hasEntry = entry.next();
    if (!hasEntry) {
      throw new IOException("block is empty");
    }
    EntryKey key = null;
    HeapVersion version = HeapVersion.NONE;
    for (CellRequest request : target.requests()) {
      if (!request.id.key().equals(key)) {
        key = request.id.key();
        while (!target.isFragment() && hasEntry && entry.getKey().compare(key.getBytes()) < 0) {
          hasEntry = entry.next();
        }
        boolean isFound = target.isFragment() || entry.getKey().compare(key.getBytes()) == 0;
        Slice bytes = isFound ? entry.getValue() : HeapVersion.NONE.getBytes();
        version =
            isWorthCaching(request, bytes)
                ? run.cacheVersion(key, target.getCacheOffset(), bytes)
                : new HeapVersion(bytes);
      }
      answerRequest(request, version);
    }
  }

  /**
   * A narrow row that was read ahead is about to be rewritten in the memtable. Caching millions of
   * those would only evict other rows and lengthen garbage collections.
   */
  private static boolean isWorthCaching(CellRequest request, Slice version) {
    return request.isRequired
        || version.isEmpty()
        || version.getLength() > MAX_NARROW_VERSION_BYTES;
  }

  /** Completes {@code request}, unless {@code version} leaves the answer to older runs. */
  void answerRequest(CellRequest request, HeapVersion version) {
    if (version.getLength() == 0) {
      return;
    }
    if (request.id.key().getNamespace() == Namespace.IDEMPOTENCY_KEY) {
      Slice bytes = version.getBytes();
      boolean isKept = budget.tryAcquire(Namespace.IDEMPOTENCY_KEY, bytes.getLength());
      request.setCell(StoredCell.ofVersion(bytes, isKept ? bytes.toByteArray() : Bytes.EMPTY));
      request.finish();
      return;
    }
    boolean isFound = cell.wrap(version).seek(request.id.column());
    // Any cell from a newer run is guarded, and an absent one has the lowest timestamp.
    StoredCell newer = request.getCell();
    if (isFound
        && newer != null
        && !cell.hasFlag(Version.CELL_TOMBSTONE)
        && cell.readTimestampMillis() > newer.timestampMillis()) {
      if (newer.value().length > Long.BYTES) {
        budget.releaseRowBytes(newer.value().length);
      }
      request.setCell(copyCell(request));
    } else if (isFound && newer != null && newer.isAbsent()) {
      request.setCell(StoredCell.ofTombstone(cell.readDeleteMarkerMillis()));
    }
    if (cell.hidesOlderVersions() || (isFound && !cell.hasFlag(Version.CELL_GUARDED))) {
      request.finish();
    }
  }

  private StoredCell copyCell(CellRequest request) {
    int length = cell.getValueLength();
    boolean isKept =
        length <= Long.BYTES
            || (request.needsLongValue
                && cell.readTimestampMillis() >= request.minValueTimestampMillis
                && budget.tryAcquire(Namespace.ROW, length));
    return new StoredCell(
        cell.readTimestampMillis(),
        cell.readExpiryTimestampMillis(),
        length,
        isKept ? cell.readValue() : Bytes.EMPTY);
  }
}
