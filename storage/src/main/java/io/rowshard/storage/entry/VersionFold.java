package io.rowshard.storage.entry;

import io.rowshard.protocol.Limits;
import io.rowshard.protocol.rpc.RpcException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges the versions of a large row one at a time, newest first, so that memory depends on the
 * size of the row and not on how often it was overwritten.
 */
public final class VersionFold {
  /** Above the limit on rows, by a margin for tombstones and cell timestamps. */
  private static final int MAX_VERSION_BYTES = Limits.MAX_ROW_BYTES / 3 * 4;

  private final long cutoffMillis;
  private @Nullable Slice merged;
  private boolean isComplete;

  /** Starts a fold that drops cells older than {@code cutoffMillis}. */
  public VersionFold(long cutoffMillis) {
    this.cutoffMillis = cutoffMillis;
  }

  /**
   * Adds the next older version, which must not change while the fold is in use.
   *
   * @throws RpcException if the row is too large to be held in memory
   */
  public void add(Slice version) throws RpcException {
    isComplete = Version.hasFlag(version, Version.HIDES_OLDER);
    List<Slice> versions = merged == null ? List.of(version) : List.of(merged, version);
    int maxBytes = merged == null ? Integer.MAX_VALUE : MAX_VERSION_BYTES;
    merged = new VersionMerger(maxBytes).merge(versions, VersionMerger.Mode.PARTIAL, cutoffMillis);
    if (merged != null && merged.getLength() > maxBytes) {
      throw describeOversizedRow();
    }
  }

  public static RpcException describeOversizedRow() {
    return new RpcException(
        RpcException.Code.ROW_TOO_LARGE,
        "the row exceeds the limit of " + Limits.MAX_ROW_BYTES + " bytes");
  }

  /** Returns whether older versions are hidden, and so need not be read. */
  public boolean isComplete() {
    return isComplete;
  }

  /** Returns the merged version, or none if everything expired. */
  public List<Slice> getVersions() {
    return merged == null ? List.of() : List.of(merged);
  }
}
