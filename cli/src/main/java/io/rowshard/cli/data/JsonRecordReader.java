package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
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

  private static final Pattern EMPTY_EXPORT =
      Pattern.compile(
          "\\s*+\\{\\s*+\"%s\"\\s*+:\\s*+\"%s\"\\s*+}\\s*+"
              .formatted(RecordMetadata.FIELD, ExportMarks.EMPTY_EXPORT));

  private static final CharMatcher BYTE_ORDER_MARK = CharMatcher.is(FileOptions.BYTE_ORDER_MARK);

  private final ExportMarks marks = new ExportMarks();
  private final BufferedReader reader;
  private final String keyField;
  private long lineNumber;
  private boolean isFirstRecord = true;
  private boolean isLastLineComplete = true;

  JsonRecordReader(BufferedReader reader, String keyField) {
    this.reader = reader;
    this.keyField = keyField;
  }

  @Override
  public String getKeyField() {
    return keyField;
  }

  @Override
  public @Nullable Line readRecord() throws IOException {
    for (String line; (line = reader.readLine()) != null; ) {
      lineNumber++;
      // Each of several concatenated files may start with a byte order mark.
      line = BYTE_ORDER_MARK.trimLeadingFrom(line);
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
      isLastLineComplete = line.stripTrailing().endsWith("}");
      Line record = new Line(lineNumber, line);
      if (!EMPTY_EXPORT.matcher(line).matches()) {
        countRecord(record);
        return record;
      }
    }
    if (!isLastLineComplete) {
      marks.countFragment();
    }
    return null;
  }

  private void countRecord(Line record) throws IOException {
    try {
      marks.countRecord(record.findMetadataText());
    } catch (JsonProcessingException e) {
      marks.countInvalidLine(record.text);
    }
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
    return isFirstRecord ? "it is empty" : marks.findTruncation();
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

    /** Spares most lines a second parse. A mark counts only in valid JSON. */
    private String findMetadataText() throws IOException {
      if (text.contains("true")) {
        return readMetadataText();
      }
      int offset = text.lastIndexOf("\"" + RecordMetadata.FIELD);
      if (offset < 0) {
        return "";
      }
      Matcher field = METADATA_FIELD.matcher(text);
      return field.find(offset) && !field.group(2).contains("\\")
          ? field.group(2)
          : readMetadataText();
    }

    /** Returns the metadata field, and fails if the line is invalid. */
    private String readMetadataText() throws IOException {
      try (JsonParser parser = FACTORY.createParser(text)) {
        String metadataText = "";
        parser.nextToken();
        for (String name; (name = parser.nextFieldName()) != null; parser.skipChildren()) {
          if (parser.nextToken() == JsonToken.VALUE_STRING && RecordMetadata.isField(name)) {
            metadataText = parser.getText();
          }
        }
        if (parser.nextToken() != null) {
          throw new JsonParseException(parser, "the line has more than one JSON value");
        }
        return metadataText;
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
