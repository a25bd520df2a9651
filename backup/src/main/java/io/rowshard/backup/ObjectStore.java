package io.rowshard.backup;

import java.io.IOException;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Files that are written and read whole. Names are relative paths. Every method blocks. A store
 * serves one {@link LocationCall}, to which it reports each step, and whose content it writes.
 */
interface ObjectStore extends AutoCloseable {
  /** Must precede the first write into {@code directory}. */
  void createDirectory(String directory) throws IOException;

  /** Atomically and durably creates or replaces a file. */
  void writeObject(String name) throws IOException;

  /** As {@link #writeObject}, but returns false instead of replacing a file. */
  boolean createObject(String name) throws IOException;

  /** Returns null if the file does not exist. */
  byte @Nullable [] readObject(String name, int maxBytes) throws IOException;

  /**
   * Passes the name and length of each durable file in {@code directory} and its subdirectories to
   * {@code visitor}. A file that is created or deleted meanwhile may be omitted.
   */
  void listObjects(String directory, ObjLongConsumer<String> visitor) throws IOException;

  /** Durably deletes those of the files that exist. After a success, no deletion is in flight. */
  void deleteObjects(List<String> names) throws IOException;

  /** Returns the path or URL of a file. */
  String describeObject(String name);

  @Override
  void close();
}
