package io.rowshard.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.rowshard.cli.data.RecordReader.InputRecord;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Exports random rows under random flags, and imports them without those flags. */
final class FileRoundTripTest {
  private static final List<String> TOKENS =
      List.of(
          "a", "b", "Key", "_error", "7", "-5", "=", "+", "-", "@", "'", "'", "\"", ",", ";", "|",
          "\t", "\r", "\n", "\r\n", " ", "\\", "#", "&", "%", "ü", "😀", "\u2003", "\u00a0",
          "\u2028", "\u0085", "\ufeff", "\ufffe");
  private static final List<ByteEncoding> ENCODINGS =
      List.of(
          ByteEncoding.TEXT,
          ByteEncoding.TEXT,
          ByteEncoding.TEXT,
          ByteEncoding.TEXT,
          ByteEncoding.HEX,
          ByteEncoding.BASE64);

  @Property(tries = 10_000, seed = "1")
  void importRestoresExportedRows(@ForAll long seed) throws IOException {
    RandomExport export = new RandomExport(seed);
    FileOptions importOptions = new FileOptions();
    if (seed % 2 == 0) {
      importOptions.keyColumn = export.options.keyColumn;
    }
    String csv = export.formatCsv();
    String json = export.formatJson();
    StringWriter warnings = new StringWriter();

    RecordReader csvReader =
        new CsvRecordReader(
            openText(csv), importOptions, new CsvReadOptions(), new PrintWriter(warnings));
    assertThat(readRows(csvReader)).as("%s", csv).isEqualTo(export.rows);
    assertThat(warnings.toString()).as("%s", csv).isEmpty();
    assertThat(readRows(new JsonRecordReader(openText(json), importOptions.keyColumn)))
        .as("%s", json)
        .isEqualTo(export.rows);
  }

  @Property(tries = 5_000, seed = "1")
  void noSeparatorExposesAFormula(@ForAll long seed) throws IOException {
    RandomExport export = new RandomExport(seed);
    export.options.isRaw = false;
    char delimiter = export.options.getDelimiters().get(0);
    String otherSeparators = ",;|\t".replace(String.valueOf(delimiter), "");
    String csv = export.formatCsv();

    assertThat(csv).doesNotContainPattern("(^|[\r\n" + otherSeparators + "])[\" ]*[=+@-]");
    for (CSVRecord record :
        CSVParser.parse(csv, CSVFormat.RFC4180.builder().setDelimiter(delimiter).get())) {
      assertThat(record.toList())
          .noneMatch(field -> field.matches("(?s) *[=+@-].*") && !field.matches("-\\d+"));
    }
  }

  @Property(tries = 5_000, seed = "1")
  void standardCsvAndItsRejectsFileImportLiterally(@ForAll long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    Supplier<String> text =
        () ->
            random
                .ints(random.nextInt(1, 6), 0, TOKENS.size())
                .mapToObj(TOKENS::get)
                .collect(Collectors.joining());
    Map<String, String> expectedFields = new LinkedHashMap<>();
    expectedFields.put("_error", text.get());
    expectedFields.put("key", text.get() + "k");
    expectedFields.put(text.get() + "c", text.get());
    CSVFormat format = CSVFormat.RFC4180.builder().setQuoteMode(QuoteMode.ALL).get();
    String csv =
        format.format(expectedFields.keySet().toArray())
            + "\r\n"
            + format.format(expectedFields.values().toArray());

    RecordReader reader = openCsvWithSingleHeader(csv);
    InputRecord record = requireNonNull(reader.readRecord());
    String rejects =
        reader.formatRejectionHeader() + record.formatRejection("cause", metadata -> metadata);

    assertThat(record.parseFields().fields()).as("%s", csv).isEqualTo(expectedFields);
    assertThat(requireNonNull(openCsv(rejects).readRecord()).parseFields().fields())
        .as("%s", rejects)
        .isEqualTo(expectedFields);
    assertThat(rejects).doesNotContainPattern("[\r\n;|\t][\" ]*[=+@-]");
  }

  @Test
  void pipedRecordThatContradictsAnEarlierOneStopsTheImport() {
    for (String metadata : List.of("counter=n", "key-encoding=hex")) {
      assertThatIOException()
          .isThrownBy(() -> readRows(openCsv("key,n,_rowshard\n6b,1,\n6c,2," + metadata)))
          .withMessageContaining(metadata + "', but earlier records were imported without it");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key,fuel,speed,_rowshard\na,1,2,\n\ufeffkey,speed,weight,_rowshard\nb,3,4,",
        "key,fuel,_rowshard\na,1,\nid,speed,weight,_rowshard\nb,3,4,",
        "key,fuel,speed\na,1,2\nkey,speed,weight\nb,3,4",
        "Sorted by,key\n\nkey,fuel\na,1",
        "key,speed,fuel\na,1,2\nweight,key,speed\n3,b,4",
        "key,fuel\na,1\n\ufeffkey,speed\nb,3",
        "key,fuel,speed\na,1,2\nspeed,key,fuel\n3,b,4",
        "key,fuel\na,1\nkey,speed\nb,3",
        "key,fuel\na,1\nkey,2026\nb,3",
        "key,fuel\na,1\nkey\nb,3",
        "key,fuel\na,1\n\ufeff\"key\",speed\nb,3",
        "key,fuel,_rowshard\na,1,\nkey,speed\nb,3",
        "key,fuel,_rowshard\na,1,\nkey,speed,weight\nb,3,4",
        "key,city\na,Oslo\nkey,driver\nb,none",
        "Sorted by,key\n\ncity,key\nOslo,a",
        "key,debit,credit\na,1,2\nKey,credit,debit\nb,3,4",
        "key,debit,credit,2025\na,1,2,3\ncredit,Key,debit,2026\n3,b,4,5",
        "key,debit,credit,2025\na,1,2,3\nKey,credit,debit,2026\nb,3,4,5",
        "key,debit,credit\na,1,2\n\ufeffKEY,CREDIT,DEBIT\nb,3,4"
      })
  void differentSecondHeaderStopsTheImport(String csv) {
    assertThatIOException()
        .isThrownBy(() -> readRows(openCsv(csv)))
        .withMessageMatching(
            "line 3 contains .*may be a header with other columns.*--single-header.*");
  }

  @ParameterizedTest
  @ValueSource(strings = {"key,n", "\ufeffkey, n", "\ufeff\"key\",\"n\""})
  void repeatedHeaderIsSkipped(String line) throws IOException {
    assertThat(readRows(openCsv("key,n\na,1\n" + line + "\nb,2")))
        .extracting(row -> new String(row.getKey(), UTF_8))
        .containsExactly("a", "b");
  }

  @Test
  void recordsMayContainTheKeyColumnsNameWithAFlagOrMetadata() throws IOException {
    assertThat(readRows(openCsvWithSingleHeader("key,name,type\nkey,a,b\nid,key,text\n2,Name,Key")))
        .hasSize(3);
    assertThat(readRows(openCsv("key,n,_rowshard\nkey,n,\nkey,_rowshard,timestamp=5\n")))
        .hasSize(2);
  }

  @Test
  void exportThatEndsInsideAValueHasThatRecordRejected() throws IOException {
    String csv = "key,n,_rowshard\r\na,1,\r\nb,123";
    RecordReader reader = openCsv(csv);

    assertThat(reader.readRecord().parseFields().fields()).containsEntry("n", "1");
    assertThatIllegalArgumentException()
        .isThrownBy(reader.readRecord()::parseFields)
        .withMessageContaining("may be truncated");
    assertThat(readRows(openCsv(csv + ",\n"))).hasSize(2);
    assertThat(readRows(openCsv(csv + ",timestamp=5"))).hasSize(2);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readRows(openCsv(csv + ",")))
        .withMessageContaining("may be truncated");
  }

  @Test
  void quoteInsideAHeadersNameDoesNotBufferTheFile() throws IOException {
    BufferedReader source = openText("key,5\" wheels\n" + "a,1\n".repeat(100_000));

    RecordReader reader =
        new CsvRecordReader(
            source, new FileOptions(), new CsvReadOptions(), new PrintWriter(new StringWriter()));

    assertThat(reader.allowsField("5\" wheels")).isTrue();
    assertThat(source.lines().count()).isGreaterThan(50_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"depot number %d", "\"Oslo, depot\r\n%d\""})
  void exportMayHaveTheMostColumnsThatExportWrites(String nameFormat) throws IOException {
    int columnCount = CsvRecordWriter.MAX_COLUMN_COUNT;
    String header =
        IntStream.range(0, columnCount)
            .mapToObj(nameFormat::formatted)
            .collect(Collectors.joining(",", "vin,", ",_rowshard\r\n"));

    assertThat(readRows(openCsv(header + "a," + "1,".repeat(columnCount) + "key-column=vin\r\n")))
        .hasSize(1);
  }

  @Test
  void emptyFieldIsNotTheNameOfAnUnnamedKeyColumn() throws IOException {
    FileOptions options = new FileOptions();
    options.keyColumn = "";
    RecordReader reader =
        new CsvRecordReader(
            openText(",speed,fuel\na,fast,\nb,slow,low"),
            options,
            new CsvReadOptions(),
            new PrintWriter(new StringWriter()));

    assertThat(readRows(reader)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"part,kind\n17,wheel\n18,key\n19,door", "part, kind\n18, key\n19, door"})
  void completeRecordAboveTheHeaderIsNotSkipped(String csv) {
    assertThatIOException()
        .isThrownBy(() -> openCsv(csv))
        .withMessageContaining("either may be the header");
  }

  @Test
  void renamedMetadataColumnStopsTheImport() {
    assertThatIOException()
        .isThrownBy(
            () -> readRows(openCsv("key,n,X_rowshard\na,1,first=true&counter=n&timestamp=5\n")))
        .withMessageContaining("column 3 holds an export's metadata");
  }

  @Test
  void rawExportMayHaveNamesThatDifferByAnApostrophe() throws IOException {
    String header = "key,=a,'=a,_rowshard\n";
    assertThat(
            requireNonNull(openCsv(header + "k,1,2,escaping=none").readRecord())
                .parseFields()
                .fields())
        .isEqualTo(Map.of("key", "k", "=a", "1", "'=a", "2"));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readRows(openCsv(header + "k,1,2,\n")))
        .withMessageContaining("two values for the column '=a'");
  }

  private static RecordReader openCsv(String csv) throws IOException {
    return new CsvRecordReader(
        openText(csv),
        new FileOptions(),
        new CsvReadOptions(),
        new PrintWriter(new StringWriter()));
  }

  private static RecordReader openCsvWithSingleHeader(String csv) throws IOException {
    CsvReadOptions options = new CsvReadOptions();
    options.hasSingleHeader = true;
    return new CsvRecordReader(
        openText(csv), new FileOptions(), options, new PrintWriter(new StringWriter()));
  }

  private static BufferedReader openText(String text) {
    return new BufferedReader(new StringReader(text));
  }

  private static List<Row> readRows(RecordReader reader) throws IOException {
    RowDecoder decoder =
        new RowDecoder(
            "table",
            reader.getKeyField(),
            ByteEncoding.TEXT,
            new CellFormat(),
            /* resetsTimestamps= */ true);
    FileSchema schema = new FileSchema(decoder);
    List<Row> rows = new ArrayList<>();
    for (InputRecord record; (record = reader.readRecord()) != null; ) {
      FileRecord parsed = record.parseFields();
      schema.completeMetadata(parsed);
      Put put = (Put) Iterables.getOnlyElement(decoder.decodeRecord(parsed));
      Map<byte[], byte[]> cells = new TreeMap<>(Arrays::compareUnsigned);
      for (int i = 0; i < put.getColumnCount(); i++) {
        cells.put(put.getColumn(i), put.getValue(i));
      }
      rows.add(createRow(put.getRowKey(), cells));
    }
    assertThat(reader.findTruncation()).isNull();
    return rows;
  }

  private static Row createRow(byte[] key, Map<byte[], byte[]> cells) {
    return new Row(
        key, cells.keySet().toArray(byte[][]::new), cells.values().toArray(byte[][]::new));
  }

  private static final class RandomExport {
    final FileOptions options = new FileOptions();
    final List<Row> rows = new ArrayList<>();
    private final SplittableRandom random;
    private final RowEncoder encoder;

    RandomExport(long seed) {
      random = new SplittableRandom(seed);
      CommandLine.populateCommand(
          options,
          "--delimiter=" + chooseElement(List.of(",", ";", "tab", "|")),
          "--key-column=" + chooseElement(List.of("key", "key", "id")),
          "--raw=" + random.nextBoolean());
      CellFormat format = new CellFormat();
      format.columnEncoding = chooseElement(ENCODINGS);
      format.valueEncoding = chooseElement(ENCODINGS);
      encoder = new RowEncoder(options.keyColumn, chooseElement(ENCODINGS), format);
      List<byte[]> columns = new ArrayList<>();
      for (int i = random.nextInt(1, 4); i > 0; i--) {
        byte[] column = generateBytes(format.columnEncoding, 1);
        columns.add(column);
        if (random.nextInt(6) == 0) {
          format.counters.add(format.columnEncoding.format(column));
        }
      }
      for (int i = random.nextInt(1, 5); i > 0; i--) {
        rows.add(generateRow(columns, format));
      }
    }

    String formatCsv() throws IOException {
      StringWriter text = new StringWriter();
      CsvRecordWriter writer = new CsvRecordWriter(text, options, Set.of(), /* isPlain= */ false);
      rows.forEach(row -> writer.inspectRecord(encoder.encodeRow(row)));
      writer.writeHeader();
      writeRows(writer);
      return text.toString();
    }

    String formatJson() throws IOException {
      StringWriter text = new StringWriter();
      writeRows(new JsonRecordWriter(text, /* isPlain= */ false));
      return text.toString();
    }

    private void writeRows(RecordWriter writer) throws IOException {
      writer.writeExport(rows.stream().map(encoder::encodeRow).iterator());
    }

    private Row generateRow(List<byte[]> columns, CellFormat format) {
      Map<byte[], byte[]> cells = new TreeMap<>(Arrays::compareUnsigned);
      for (int i = random.nextInt(1, 5); i > 0; i--) {
        byte[] column = chooseElement(columns);
        cells.put(
            column,
            format.counters.contains(format.columnEncoding.format(column))
                ? Longs.toByteArray(random.nextLong())
                : generateBytes(format.valueEncoding, 0));
      }
      return createRow(generateBytes(encoder.keyEncoding(), 1), cells);
    }

    private byte[] generateBytes(ByteEncoding encoding, int minLength) {
      int length = random.nextInt(minLength, random.nextBoolean() ? 2 : 7);
      if (encoding != ByteEncoding.TEXT) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
      }
      StringBuilder text = new StringBuilder();
      for (int i = 0; i < length; i++) {
        text.append(chooseElement(TOKENS));
      }
      return text.toString().getBytes(UTF_8);
    }

    private <T> T chooseElement(List<T> elements) {
      return elements.get(random.nextInt(elements.size()));
    }
  }
}
