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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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

  private static final Pattern METADATA_FIELD =
      Pattern.compile("(\"" + RecordMetadata.FIELD + "\"\\s*+:\\s*+\")([^\"]*+)");

  private final ExportMarks marks = new ExportMarks();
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
      Line record = new Line(lineNumber, line);
      // Spares most lines a second parse.
      if (line.contains("true")) {
        marks.countMarks(record.readMetadataText());
      }
      return record;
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
  public @Nullable String findTruncation() {
    return marks.findTruncation();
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

    /** Returns the metadata field, which is empty if the line is invalid before its end. */
    private String readMetadataText() throws IOException {
      try (JsonParser parser = FACTORY.createParser(text)) {
        parser.nextToken();
        for (String name; (name = parser.nextFieldName()) != null; parser.skipChildren()) {
          if (parser.nextToken() == JsonToken.VALUE_STRING && RecordMetadata.isField(name)) {
            return parser.getText();
          }
        }
        return "";
      } catch (JsonProcessingException e) {
        return "";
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
      String input =
          METADATA_FIELD
              .matcher(text)
              .replaceAll(
                  field ->
                      Matcher.quoteReplacement(
                          field.group(1) + ExportMarks.removeMarks(field.group(2))));
      return Output.formatJson(Output.createObject(ERROR_FIELD, reason, "_input", input)) + "\n";
    }
  }
}
