package io.rowshard.storage.memtable;

import io.rowshard.storage.entry.ColumnSet;
import io.rowshard.storage.entry.FragmentOrigin;
import io.rowshard.storage.entry.FragmentSource;
import io.rowshard.storage.entry.SingleFragmentSource;
import io.rowshard.storage.entry.Slice;

/**
 * The versions that one key had in a memtable at one instant. Later writes do not change them, and
 * any thread may read them while the memtable is retained.
 *
 * @param byteCount the total size of the versions
 */
public record VersionChain(Memtable memtable, long headAddress, int byteCount)
    implements FragmentOrigin {
  /** A read holds copies of the versions, their merge, and a page with the largest cell. */
  private static final int COPY_COUNT = 3;

  /** Returns all the versions as one, valid until {@code workspace} is used again. */
  public Slice read(Memtable.Workspace workspace) {
    return memtable.readChain(headAddress, workspace);
  }

  /** As {@link #read}, for a response: only {@code columns}, and one version is not re-encoded. */
  public Slice readColumns(ColumnSet columns, Memtable.Workspace workspace) {
    return memtable.readColumns(headAddress, columns, workspace);
  }

  /** Returns a source that uses the memtable only in its first {@code next}. */
  @Override
  public FragmentSource openFragments() {
    return new SingleFragmentSource(
        new FragmentSource.Footprint(byteCount, (long) COPY_COUNT * byteCount, 0),
        this,
        () -> read(new Memtable.Workspace()));
  }

  @Override
  public long getHeapBytes() {
    return 0;
  }

  @Override
  public boolean isAvailable() {
    return memtable.isRetained();
  }

  @Override
  public Runnable retainVersion() {
    return memtable.retain()::release;
  }
}
