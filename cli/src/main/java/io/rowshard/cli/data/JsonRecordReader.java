package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.google.common.base.Ascii;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Reads JSON Lines. A value other than a string is kept exactly as written; null means no cell. */
final class JsonRecordReader implements RecordReader {
  /** Jackson's default limit on strings is below the length of the largest cell in hex. */
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
          .build();

  private final BufferedReader reader;
  private final String keyField;
  private long lineNumber;
  private boolean isFirstRecord = true;

  JsonRecordReader(BufferedReader reader, String keyField) throws IOException {
    this.reader = reader;
    this.keyField = keyField;
    RecordReader.skipByteOrderMark(reader);
  }

  @Override
  public String getKeyField() {
    return keyField;
  }

  @Override
  public @Nullable Line readRecord() throws IOException {
    for (String line; (line = reader.readLine()) != null; ) {
      lineNumber++;
      if (line.isBlank()) {
        continue;
      }
      if (isFirstRecord && (line.strip().startsWith("[") || line.strip().equals("{"))) {
        throw new IOException(
            "line "
                + lineNumber
                + " starts a JSON array or a multi-line object, but JSON Lines has one object on each line; convert it with jq -c");
      }
      isFirstRecord = false;
      return new Line(lineNumber, line);
    }
    return null;
  }

  @Override
  public @Nullable Line skipToMetadata() throws IOException {
    Line line = readRecord();
    while (line != null && !Ascii.toLowerCase(line.text).contains(RecordMetadata.FIELD)) {
      line = readRecord();
    }
    return line;
  }

  @Override
  public boolean allowsField(String name) {
    return true;
  }

  @Override
  public String formatRejectionHeader() {
    return "";
  }

  record Line(long lineNumber, String text) implements InputRecord {
    @Override
    public long getLineNumber() {
      return lineNumber;
    }

    @Override
    public FileRecord parseFields() {
      try (JsonParser parser = FACTORY.createParser(text)) {
        checkArgument(
            parser.nextToken() == JsonToken.START_OBJECT, "the line is not a JSON object");
        Map<String, String> fields = new LinkedHashMap<>();
        RecordMetadata metadata = new RecordMetadata();
        for (String name; (name = parser.nextFieldName()) != null; ) {
          if (parser.nextToken() == JsonToken.VALUE_NULL) {
            continue;
          }
          if (RecordMetadata.isField(name)) {
            metadata = RecordMetadata.parse(readValue(parser));
          } else {
            fields.put(name, readValue(parser));
          }
        }
        checkArgument(parser.nextToken() == null, "the line has more than one JSON value");
        metadata.checkColumns(fields.keySet());
        return new FileRecord(fields, metadata);
      } catch (JsonProcessingException e) {
        throw new IllegalArgumentException("invalid JSON: " + e.getOriginalMessage(), e);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private String readValue(JsonParser parser) throws IOException {
      if (parser.currentToken().isScalarValue()) {
        return parser.getText();
      }
      int start = (int) parser.currentTokenLocation().getCharOffset();
      parser.skipChildren();
      return text.substring(start, (int) parser.currentLocation().getCharOffset());
    }

    @Override
    public long getMemoryBytes() {
      return (long) Character.BYTES * text.length();
    }

    @Override
    public String formatRejection(String reason, UnaryOperator<String> metadataCompleter) {
      return Output.formatJson(Output.createObject(ERROR_FIELD, reason, "_input", text)) + "\n";
    }
  }
}
