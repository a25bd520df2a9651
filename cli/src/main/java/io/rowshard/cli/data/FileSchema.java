package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.rowshard.cli.data.RecordReader.InputRecord;
import io.rowshard.cli.data.RowDecoder.Layout;
import java.io.IOException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * What the metadata of all records says about a file. It applies to the records and fields that a
 * user has added to an export, which have no metadata of their own.
 */
final class FileSchema {
  private final RowDecoder decoder;
  private final Layout flagLayout;

  /** Has one entry for each layout, and so several only if exports were concatenated. */
  private final Map<Layout, Set<String>> countersByLayout = new LinkedHashMap<>();

  /** The columns that were imported as other than counters while the schema was incomplete. */
  private final SetMultimap<Layout, String> assumedColumns = HashMultimap.create();

  private boolean isComplete;
  private RecordMetadata lastMetadata = new RecordMetadata();

  FileSchema(RowDecoder decoder) {
    this.decoder = decoder;
    flagLayout = decoder.getLayout(new RecordMetadata());
  }

  /** Reads all metadata before the import, which a pipe does not allow. */
  void scanFile(RecordReader reader) throws IOException {
    for (InputRecord record; (record = reader.skipToMetadata()) != null; ) {
      try {
        addMetadata(record.parseFields().metadata());
      } catch (IllegalArgumentException e) {
        // The import rejects this record.
      }
    }
    isComplete = true;
  }

  /**
   * Adds the file's counters to the metadata of {@code record}.
   *
   * @throws IllegalArgumentException if the record's layout is ambiguous
   * @throws IOException if the record shows that an earlier one was misread
   */
  void completeMetadata(FileRecord record) throws IOException {
    RecordMetadata metadata = record.metadata();
    Layout layout = decoder.getLayout(metadata);
    if (!isComplete) {
      checkAssumptions(metadata, layout);
      addMetadata(metadata);
    }
    checkArgument(
        countersByLayout.isEmpty() || countersByLayout.containsKey(layout),
        "other records name an encoding or a key column in %s, but this one does not; copy that field, or import the record from a separate file",
        RecordMetadata.FIELD);
    metadata.counters.addAll(countersByLayout.getOrDefault(layout, Set.of()));
    if (!isComplete) {
      Set<String> counters = decoder.cells().applyMetadata(metadata).counters;
      assumedColumns.putAll(layout, Sets.difference(record.fields().keySet(), counters));
    }
  }

  /** Returns the metadata field {@code text} of a rejected record, so that it needs no flags. */
  String completeRejectedMetadata(String text) {
    if (text.startsWith(RecordMetadata.TRUNCATED_PROPERTY)) {
      // A record that has lost its metadata has the layout of its neighbors.
      text = lastMetadata.copyLayout().mergeInto(text);
    }
    RecordMetadata added = decoder.describeFlags();
    if (RecordMetadata.hasProperty(text, "value-encoding")) {
      added.counters.clear(); // As in CellFormat.applyMetadata.
    }
    countersByLayout.values().forEach(added.counters::addAll);
    return added.mergeInto(
        decoder.resetsTimestamps() ? RecordMetadata.removeTimestamps(text) : text);
  }

  private void addMetadata(RecordMetadata metadata) {
    if (!metadata.isEmpty()) {
      lastMetadata = metadata;
      countersByLayout
          .computeIfAbsent(decoder.getLayout(metadata), unused -> new LinkedHashSet<>())
          .addAll(metadata.counters);
    }
  }

  private void checkAssumptions(RecordMetadata metadata, Layout layout) throws IOException {
    boolean isLayoutContradicted =
        countersByLayout.isEmpty() && !assumedColumns.isEmpty() && !layout.equals(flagLayout);
    if (isLayoutContradicted
        || !Collections.disjoint(assumedColumns.get(layout), metadata.counters)) {
      throw new IOException(
          "a record has %s='%s', but earlier records were imported without it; import them again from a regular file, or with the flags of the export"
              .formatted(RecordMetadata.FIELD, metadata.format()));
    }
  }
}
