package io.rowshard.backup;

import java.io.IOException;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Files that are written and read whole. Names are relative paths. Every method blocks. */
interface ObjectStore extends AutoCloseable {
  /** Must precede the first write into {@code directory}. */
  void createDirectory(String directory) throws IOException;

  /** Atomically and durably creates or replaces a file. */
  void writeObject(String name, byte[] content) throws IOException;

  /** As {@link #writeObject}, but returns false instead of replacing a file. */
  boolean createObject(String name, byte[] content) throws IOException;

  /** Returns null if the file does not exist. */
  byte @Nullable [] readObject(String name, int maxBytes) throws IOException;

  /** Passes the name and length of each durable file in {@code directory} to {@code visitor}. */
  void listObjects(String directory, ObjLongConsumer<String> visitor) throws IOException;

  /** Returns the path or URL of a file. */
  String describeObject(String name);

  @Override
  void close();
}
