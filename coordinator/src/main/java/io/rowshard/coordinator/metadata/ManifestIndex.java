package io.rowshard.coordinator.metadata;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.rowshard.protocol.proto.LogInfo;
import io.rowshard.protocol.proto.RangeRecord;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@link FileReferences} of a store's entries. An update decodes only the records that differ.
 *
 * <p>Each record counts by itself, so the entries of one update may be from different versions.
 * They must all be from one history, in which a file ID names one file.
 */
final class ManifestIndex {
  private final FileReferences files = new FileReferences();
  private Map<String, ByteString> entries = Map.of();

  static FileReferences indexEntries(Map<String, ByteString> entries) {
    ManifestIndex index = new ManifestIndex();
    index.replaceEntries(entries);
    return index.files;
  }

  FileReferences getFiles() {
    return files;
  }

  /** Returns whether any entry differs. The index is unusable after an exception. */
  @CanIgnoreReturnValue
  boolean replaceEntries(Map<String, ByteString> newEntries) {
    boolean changed = false;
    int retainedCount = 0;
    for (Map.Entry<String, ByteString> entry : newEntries.entrySet()) {
      ByteString oldValue = entries.get(entry.getKey());
      retainedCount += oldValue == null ? 0 : 1;
      if (!isEqual(oldValue, entry.getValue())) {
        changed = true;
        replaceRecord(
            entry.getKey(), oldValue == null ? ByteString.EMPTY : oldValue, entry.getValue());
      }
    }
    if (retainedCount < entries.size()) {
      changed = true;
      entries.forEach(
          (key, oldValue) -> {
            if (!newEntries.containsKey(key)) {
              replaceRecord(key, oldValue, ByteString.EMPTY);
            }
          });
    }
    entries = newEntries;
    return changed;
  }

  /** {@link ByteString#equals} would compare one byte at a time. */
  private static boolean isEqual(@Nullable ByteString oldValue, ByteString newValue) {
    return oldValue != null
        && oldValue.asReadOnlyByteBuffer().equals(newValue.asReadOnlyByteBuffer());
  }

  private void replaceRecord(String key, ByteString oldValue, ByteString newValue) {
    if (key.startsWith(MetadataKeys.RANGE)) {
      RangeRecord oldRecord = MetadataCodec.decode(RangeRecord.parser(), oldValue);
      RangeRecord newRecord = MetadataCodec.decode(RangeRecord.parser(), newValue);
      long rangeId = (newValue.isEmpty() ? oldRecord : newRecord).getRangeId();
      files.replaceManifest(rangeId, oldRecord.getManifest(), newRecord.getManifest());
    } else if (key.startsWith(MetadataKeys.LOG)) {
      files.replaceManifest(
          MetadataCodec.decode(LogInfo.parser(), oldValue).getManifest(),
          MetadataCodec.decode(LogInfo.parser(), newValue).getManifest());
    }
    files.discardUnreferencedReplicas();
  }
}
