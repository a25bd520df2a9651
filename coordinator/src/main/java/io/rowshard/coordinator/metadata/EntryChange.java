package io.rowshard.coordinator.metadata;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The difference in one entry between two reads of the store. An absent value is null. */
record EntryChange(String key, @Nullable ByteString oldValue, @Nullable ByteString newValue) {
  static List<EntryChange> compareEntries(
      Map<String, ByteString> oldEntries, Map<String, ByteString> newEntries) {
    List<EntryChange> changes = new ArrayList<>();
    int retainedCount = 0;
    for (Map.Entry<String, ByteString> entry : newEntries.entrySet()) {
      ByteString oldValue = oldEntries.get(entry.getKey());
      retainedCount += oldValue == null ? 0 : 1;
      if (!isEqual(oldValue, entry.getValue())) {
        changes.add(new EntryChange(entry.getKey(), oldValue, entry.getValue()));
      }
    }
    if (retainedCount < oldEntries.size()) {
      oldEntries.forEach(
          (key, oldValue) -> {
            if (!newEntries.containsKey(key)) {
              changes.add(new EntryChange(key, oldValue, null));
            }
          });
    }
    return changes;
  }

  /** {@link ByteString#equals} would compare one byte at a time. */
  private static boolean isEqual(@Nullable ByteString oldValue, ByteString newValue) {
    return oldValue != null
        && oldValue.asReadOnlyByteBuffer().equals(newValue.asReadOnlyByteBuffer());
  }

  /** Returns the default instance if the entry is new. */
  <T> T decodeOldValue(Parser<T> parser) {
    return MetadataCodec.decode(parser, oldValue == null ? ByteString.EMPTY : oldValue);
  }

  /** Returns the default instance if the entry was deleted. */
  <T> T decodeNewValue(Parser<T> parser) {
    return MetadataCodec.decode(parser, newValue == null ? ByteString.EMPTY : newValue);
  }
}
