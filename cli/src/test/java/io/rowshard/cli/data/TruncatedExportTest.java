package io.rowshard.cli.data;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.collect.ImmutableMap;
import io.rowshard.cli.data.FileOptions.Format;
import io.rowshard.cli.data.RecordReader.InputRecord;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads prefixes of an export whose last record is {@code b,1234567,counter=n&timestamp=…}. */
final class TruncatedExportTest {
  private static final long TIMESTAMP_MILLIS = 1_799_409_600_000L;
  private static final Pattern MARK =
      Pattern.compile("first=true&[^l]|first=true&li|\\d&last=true");

  @ParameterizedTest
  @ValueSource(strings = {"b,123", "b,1234567", "b,1234567,", "b,1234567,counter=n&timestamp=1799"})
  void uneditedRejectionIsRejectedAgain(String lastText) throws IOException {
    String rejects = formatLastRejection(truncateExport(lastText));

    for (String csv : List.of(rejects, formatLastRejection(rejects))) {
      assertThatIllegalArgumentException()
          .as("%s", csv)
          .isThrownBy(() -> parseRecords(csv))
          .withMessageContaining("remove 'truncated=true'");
    }
  }

  @Test
  void correctedRejectionKeepsItsCounter() throws IOException {
    String rejects = formatLastRejection(truncateExport("b,123"));

    FileRecord record = parseRecords(rejects.replace(",123,truncated=true&", ",1234567,")).get(0);

    assertThat(record.fields()).isEqualTo(Map.of("key", "b", "n", "1234567"));
    assertThat(record.metadata().counters).containsExactly("n");
  }

  @Test
  void correctedRejectionKeepsTheEncodingsOfThePreviousRecord() throws IOException {
    String metadataText = "key-encoding=hex&column-encoding=hex&value-encoding=base64";
    String csv = "key,6e,_rowshard\r\n61,AAAA,%s&timestamp=1\r\n62,AA".formatted(metadataText);

    String corrected = formatLastRejection(csv).replaceAll(",AA,truncated=true&?", ",AAAA,");

    assertThat(parseRecords(corrected).get(0).metadata().format()).isEqualTo(metadataText);
  }

  @Test
  void rejectionOfATerminatedRecordIsNotMarked() throws IOException {
    assertThat(parseRecords(formatLastRejection(truncateExport("b,123") + ",\r\n"))).hasSize(1);
  }

  /** A cut is harmless only within the last line break. */
  @ParameterizedTest
  @CsvSource({"CSV,1", "CSV,3", "JSONL,1", "JSONL,3"})
  void everyTruncationIsDetectedAndYieldsNoWrongRecord(Format format, int rowCount)
      throws IOException {
    String export = formatExport(format, List.of("a", "b", "c").subList(0, rowCount));
    List<String> expectedRecords = new ArrayList<>();
    assertThat(readCompletely(format, export, expectedRecords)).isTrue();
    assertThat(expectedRecords).hasSize(rowCount);

    for (int length = 0; length <= export.length(); length++) {
      String prefix = export.substring(0, length);
      List<String> records = new ArrayList<>();
      assertThat(readCompletely(format, prefix, records))
          .as("%s", prefix)
          .isEqualTo(length >= export.strip().length());
      assertThat(records).as("%s", prefix).isEqualTo(expectedRecords.subList(0, records.size()));
    }
  }

  @ParameterizedTest
  @EnumSource
  void concatenatedExportsAreCompleteOnlyIfEachIs(Format format) throws IOException {
    String export = formatExport(format, List.of("a", "b"));
    String truncated = export.substring(0, export.strip().lastIndexOf('\n') + 1);
    String empty = formatExport(format, List.of());
    List<String> records = new ArrayList<>();

    assertThat(readCompletely(format, empty + export + empty + export, records)).isTrue();
    assertThat(records).hasSize(4);
    assertThat(readCompletely(format, empty, records)).isTrue();
    assertThat(readCompletely(format, truncated + export, records)).isFalse();
    assertThat(readCompletely(format, export + truncated, records)).isFalse();
  }

  /** Only the loss of whole exports leaves no trace. Rejecting a record does not report a loss. */
  @ParameterizedTest
  @EnumSource
  void anyTruncationOrOmissionInAConcatenationIsRefused(Format format) throws IOException {
    int refusalCount = 0;
    for (int seed = 0; seed < 20_000; seed++) {
      Random random = new Random(seed);
      List<List<String>> keysByExport = new ArrayList<>();
      StringBuilder input = new StringBuilder();
      int cutIndex = random.nextInt(8);
      for (int index = random.nextInt(4); index >= 0; index--) {
        String prefix = "export" + index + "-row";
        keysByExport.add(
            IntStream.range(0, random.nextInt(6)).mapToObj(row -> prefix + row + ".").toList());
        String export = formatExport(format, keysByExport.get(keysByExport.size() - 1));
        input.append(
            export, 0, index == cutIndex ? random.nextInt(export.length()) : export.length());
      }
      List<String> lines = new ArrayList<>(List.of(input.toString().split("(?<=\n)")));
      int start = random.nextInt(lines.size());
      lines.subList(start, random.nextInt(start, lines.size() + 1)).clear();
      String text = String.join("", lines);

      if (isRefused(format, text)) {
        refusalCount++;
        continue;
      }
      for (List<String> keys : keysByExport) {
        // Without any mark, the records are an export of a release before 0.3.0.
        if (keys.stream().anyMatch(text::contains) && MARK.matcher(text).find()) {
          assertThat(keys).as("seed %d: %s", seed, text).allMatch(text::contains);
        }
      }
    }
    assertThat(refusalCount).isBetween(5_000, 18_000);
  }

  private static boolean isRefused(Format format, String text) {
    try {
      RecordReader reader = openReader(format, text);
      while (reader.readRecord() != null) {}
      // A header that has lost the key column makes import reject every record.
      return reader.findTruncation() != null || !reader.allowsField("key");
    } catch (IOException e) {
      return true;
    }
  }

  @ParameterizedTest
  @EnumSource
  void exportOfThePreviousReleaseIsCompleteAloneAndInAConcatenation(Format format)
      throws IOException {
    String export = formatExport(format, List.of("a", "b", "c"));
    String previous = export.replaceAll("&lines=[\\w.]+", "");

    for (String text : List.of(previous, previous + export, export + previous)) {
      assertThat(readCompletely(format, text, new ArrayList<>())).as("%s", text).isTrue();
    }
  }

  /** Other JSON libraries escape ampersands and equals signs, and reorder fields. */
  @Test
  void rewrittenJsonExportIsComplete() throws IOException {
    String export = formatExport(Format.JSONL, List.of("a", "b", "c"));

    for (String text :
        List.of(
            export.replace("&", "\\u0026"),
            export.replace("=", "\\u003d"),
            export.replace("}", ",\"_rowshard2\":\"x\"}"))) {
      assertThat(readCompletely(Format.JSONL, text, new ArrayList<>())).as("%s", text).isTrue();
    }
  }

  @ParameterizedTest
  @EnumSource
  void reorderedExportIsComplete(Format format) throws IOException {
    List<String> lines = new ArrayList<>(formatExport(format, List.of("a", "b")).lines().toList());
    Collections.swap(lines, lines.size() - 2, lines.size() - 1);

    assertThat(readCompletely(format, String.join("\n", lines), new ArrayList<>())).isTrue();
  }

  @Test
  void rejectedRecordLosesItsMarks() throws IOException {
    RecordReader json = openReader(Format.JSONL, formatExport(Format.JSONL, List.of("a")));

    for (String rejects :
        List.of(
            formatLastRejection(formatExport(Format.CSV, List.of("a"))),
            requireNonNull(json.readRecord()).formatRejection("cause", text -> text))) {
      assertThat(rejects).contains("counter=n&timestamp=").doesNotContain("first", "last", "lines");
    }
  }

  /** Adds the valid records to {@code records}, and returns whether import would exit with 0. */
  private static boolean readCompletely(Format format, String text, List<String> records) {
    try {
      RecordReader reader = openReader(format, text);
      for (InputRecord record; (record = reader.readRecord()) != null; ) {
        FileRecord parsed = record.parseFields();
        records.add(parsed.fields() + parsed.metadata().format());
      }
      return reader.findTruncation() == null;
    } catch (IOException | IllegalArgumentException e) {
      return false;
    }
  }

  private static String formatExport(Format format, List<String> keys) throws IOException {
    StringWriter text = new StringWriter();
    RecordWriter writer = new JsonRecordWriter(text, /* isPlain= */ false);
    if (format == Format.CSV) {
      CsvRecordWriter csvWriter =
          new CsvRecordWriter(text, new FileOptions(), Set.of("n"), /* isPlain= */ false);
      csvWriter.writeHeader();
      writer = csvWriter;
    }
    writer.writeExport(keys.stream().map(TruncatedExportTest::createRecord).iterator());
    return text.toString();
  }

  private static FileRecord createRecord(String key) {
    RecordMetadata metadata = new RecordMetadata();
    metadata.counters.add("n");
    metadata.timestampMillis = TIMESTAMP_MILLIS;
    return new FileRecord(ImmutableMap.of("key", key, "n", "1234567"), metadata);
  }

  /** Returns a CSV export up to the end of {@code lastText}. */
  private static String truncateExport(String lastText) throws IOException {
    String csv = formatExport(Format.CSV, List.of("a", "b"));
    assertThat(parseRecords(csv)).hasSize(2);
    assertThat(csv).containsOnlyOnce(lastText);
    return csv.substring(0, csv.indexOf(lastText) + lastText.length());
  }

  private static RecordReader openReader(Format format, String text) throws IOException {
    return format == Format.CSV
        ? openCsv(text)
        : new JsonRecordReader(new BufferedReader(new StringReader(text)), "key");
  }

  /** Returns the file of rejected records that an import writes for the last record. */
  private static String formatLastRejection(String csv) throws IOException {
    FileSchema schema =
        new FileSchema(
            new RowDecoder(
                "table",
                "key",
                ByteEncoding.TEXT,
                new CellFormat(),
                /* resetsTimestamps= */ false));
    schema.scanFile(openCsv(csv));
    RecordReader reader = openCsv(csv);
    InputRecord last = null;
    for (InputRecord record; (record = reader.readRecord()) != null; ) {
      last = record;
    }
    return reader.formatRejectionHeader()
        + requireNonNull(last).formatRejection("cause", schema::completeRejectedMetadata);
  }

  private static List<FileRecord> parseRecords(String csv) throws IOException {
    RecordReader reader = openCsv(csv);
    List<FileRecord> records = new ArrayList<>();
    for (InputRecord record; (record = reader.readRecord()) != null; ) {
      records.add(record.parseFields());
    }
    return records;
  }

  private static RecordReader openCsv(String csv) throws IOException {
    return new CsvRecordReader(
        new BufferedReader(new StringReader(csv)),
        new FileOptions(),
        new CsvReadOptions(),
        new PrintWriter(new StringWriter()));
  }
}
