package io.rowshard.coordinator.metadata;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.cluster.ManifestDiff;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.RangeRecord;

/**
 * A new manifest, compared with a range's record. A commit's validation and its application share
 * it, because the decoding is most of their cost.
 */
public final class ManifestChange {
  public final RangeRecord oldRecord;
  public final ManifestDiff diff;
  private final ByteString oldEncoding;

  /** A malformed {@code manifest} causes an {@link java.io.UncheckedIOException}. */
  public ManifestChange(Range range, RangeManifest manifest) {
    oldEncoding = range.getEncodedRecord();
    oldRecord = range.decodeRecord();
    diff = ManifestDiff.compare(oldRecord.getManifest(), manifest);
  }

  /** Returns whether {@code range} has not been written since the comparison. */
  @SuppressWarnings("ReferenceEquality") // Each write has its own encoding.
  public boolean isCurrent(Range range) {
    return range.getEncodedRecord() == oldEncoding;
  }
}
