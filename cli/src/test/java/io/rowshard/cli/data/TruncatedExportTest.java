package io.rowshard.cli.data;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.cli.data.RecordReader.InputRecord;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Reads prefixes of a CSV export whose last record is {@code b,1234567,counter=n&timestamp=…}. */
final class TruncatedExportTest {
  private static final long TIMESTAMP_MILLIS = 1_799_409_600_000L;

  @ParameterizedTest
  @ValueSource(strings = {"b,123", "b,1234567", "b,1234567,"})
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
    assertThat(parseRecords(formatLastRejection(truncateExport("b,123") + "\r\n"))).hasSize(1);
  }

  /** The cell gets a timestamp of 1970. */
  @Test
  @ExpectedToFail(
      value = "nothing marks the end of the metadata, and spreadsheets omit the last line break",
      withExceptions = MultipleFailuresError.class)
  void endInsideValidMetadataIsDetected() throws IOException {
    assertIsRefused(truncateExport("b,1234567,counter=n&timestamp=1799"));
  }

  @Test
  @ExpectedToFail(value = "an export has no trailer", withExceptions = MultipleFailuresError.class)
  void endBetweenRecordsIsDetected() throws IOException {
    assertIsRefused(truncateExport("b,1234567").replace("b,1234567", ""));
  }

  private static void assertIsRefused(String csv) {
    Throwable failure = catchThrowable(() -> parseRecords(csv));
    assertSoftly(softly -> softly.assertThat(failure).as("the error for %s", csv).isNotNull());
  }

  /** Returns the export up to the end of {@code lastText}. */
  private static String truncateExport(String lastText) throws IOException {
    StringWriter text = new StringWriter();
    CsvRecordWriter writer =
        new CsvRecordWriter(text, new FileOptions(), Set.of("n"), /* isPlain= */ false);
    writer.writeHeader();
    for (String key : List.of("a", "b")) {
      RecordMetadata metadata = new RecordMetadata();
      metadata.counters.add("n");
      metadata.timestampMillis = TIMESTAMP_MILLIS;
      writer.writeRecord(new FileRecord(Map.of("key", key, "n", "1234567"), metadata));
    }
    String csv = text.toString();
    assertThat(parseRecords(csv)).hasSize(2);
    assertThat(csv).containsOnlyOnce(lastText);
    return csv.substring(0, csv.indexOf(lastText) + lastText.length());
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
