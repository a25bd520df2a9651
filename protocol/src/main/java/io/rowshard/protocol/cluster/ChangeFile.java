package io.rowshard.protocol.cluster;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.protocol.proto.ChangeManifest;
import io.rowshard.protocol.proto.FileInfo;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * A manifest's entry for one change file. A malformed manifest causes an {@link
 * UncheckedIOException}.
 *
 * @param lastPosition the position of its newest change
 * @param timeMillis a cluster time at which it had all its changes
 * @param indexBytes the length of the block index, which ends the file
 */
public record ChangeFile(FileInfo file, long lastPosition, long timeMillis, int indexBytes) {
  private static final int COLUMN_COUNT = 3;

  /** Returns a manifest of {@code files}, oldest first. */
  public static ChangeManifest createManifest(List<ChangeFile> files, long floorPosition) {
    ChangeManifest.Builder manifest = ChangeManifest.newBuilder().setFloorPosition(floorPosition);
    if (files.isEmpty()) {
      return manifest.build();
    }
    long[][] columns = {
      files.stream().mapToLong(ChangeFile::lastPosition).toArray(),
      files.stream().mapToLong(ChangeFile::timeMillis).toArray(),
      files.stream().mapToLong(ChangeFile::indexBytes).toArray()
    };
    try {
      return manifest
          .setPackedFiles(PackedFiles.encode(Lists.transform(files, ChangeFile::file)))
          .setPackedSummaries(IntegerColumns.encode(columns))
          .build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the entries of {@code manifest}, oldest first. */
  public static List<ChangeFile> listEntries(ChangeManifest manifest) {
    List<FileInfo> files = listFiles(manifest);
    if (files.isEmpty()) {
      return List.of();
    }
    long[][] columns;
    try {
      columns = IntegerColumns.decode(manifest.getPackedSummaries(), files.size());
      if (columns.length < COLUMN_COUNT) {
        throw new IOException(
            "columnCount=%d, expected %d".formatted(columns.length, COLUMN_COUNT));
      }
    } catch (IOException e) {
      throw createFailure(e);
    }
    return IntStream.range(0, files.size())
        .mapToObj(
            row ->
                new ChangeFile(
                    files.get(row), columns[0][row], columns[1][row], (int) columns[2][row]))
        .toList();
  }

  public static List<FileInfo> listFiles(ChangeManifest manifest) {
    return listFiles(manifest, fileId -> true);
  }

  /** Returns the files of {@code manifest} that {@code other} lacks, and builds no others. */
  public static List<FileInfo> subtractFiles(ChangeManifest manifest, ChangeManifest other) {
    if (manifest.getPackedFiles().equals(other.getPackedFiles())) {
      return List.of();
    }
    LongSet otherIds = new LongOpenHashSet();
    listFiles(
        other,
        fileId -> {
          otherIds.add(fileId);
          return false;
        });
    return listFiles(manifest, fileId -> !otherIds.remove(fileId));
  }

  @CanIgnoreReturnValue
  private static List<FileInfo> listFiles(ChangeManifest manifest, LongPredicate filter) {
    try {
      return manifest.getPackedFiles().isEmpty()
          ? List.of()
          : PackedFiles.decode(manifest.getPackedFiles(), filter);
    } catch (IOException e) {
      throw createFailure(e);
    }
  }

  private static UncheckedIOException createFailure(IOException cause) {
    return new UncheckedIOException("a range's list of change files is malformed", cause);
  }
}
