package io.rowshard.cli.data;

import java.io.IOException;
import java.io.Writer;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Writes JSON Lines, with counters as numbers and all other values as strings.
 *
 * @param isPlain omits the metadata field
 */
record JsonRecordWriter(Writer writer, boolean isPlain) implements RecordWriter {
  @Override
  public void writeRecord(FileRecord record) throws IOException {
    RecordMetadata metadata = record.metadata();
    Map<String, Object> object = new LinkedHashMap<>();
    record
        .fields()
        .forEach(
            (name, text) ->
                object.put(name, metadata.counters.contains(name) ? Long.valueOf(text) : text));
    String metadataText = metadata.format();
    if (!isPlain && !metadataText.isEmpty()) {
      object.put(RecordMetadata.FIELD, metadataText);
    }
    writer.append(Output.formatJson(object)).append('\n');
  }

  @Override
  public void writeEmptyExport() throws IOException {
    if (!isPlain) {
      writer
          .append(Output.formatJson(Map.of(RecordMetadata.FIELD, ExportMarks.EMPTY_EXPORT)))
          .append('\n');
    }
  }
}
