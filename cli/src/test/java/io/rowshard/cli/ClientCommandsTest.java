package io.rowshard.cli;

import static io.rowshard.cli.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.util.concurrent.Uninterruptibles;
import io.rowshard.protocol.Limits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The data and administration commands, the status page and the example, on one real cluster. */
@Timeout(300)
final class ClientCommandsTest {
  private static final String CLEAN_CSV = "key,city,note\r\nt1,Zürich,\"a,b\"\r\nt2,Oslo,\r\n";

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static int tableCount;

  private final String table = "table-" + tableCount++;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        TestPorts.buildCluster(LocalCluster.builder(directory.resolve("cluster")).serverCount(4));
    cluster.start();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void createTable() {
    runSuccessfully("table", "create", table, "--split", "m");
  }

  @Test
  void rowsAreWrittenAndRead() {
    runSuccessfully("put", table, "truck", "plate=Ü=1", "color=\u001b[31m");
    runSuccessfully("append", table, "truck", "plate=2");
    for (int i = 0; i < 2; i++) {
      assertThat(runSuccessfully("increment", table, "truck", "km=-5", "--idempotency-key", "trip"))
          .isEqualTo("km=-5\n");
    }

    assertThat(runSuccessfully("get", table, "truck", "--counter", "km"))
        .isEqualTo("truck\tcolor\t\\x1b[31m\ntruck\tkm\t-5\ntruck\tplate\tÜ=12\n");
    runSuccessfully("delete", table, "truck", "color");
    assertThat(runSuccessfully("scan", table, "--prefix", "tr", "--json"))
        .isEqualTo(
            "{\"key\":\"truck\",\"cells\":{\"km\":{\"base64\":\"//////////s=\"},\"plate\":\"Ü=12\"}}\n");
    assertFailure(run("increment", table, "truck", "plate=1"), 1, "NOT_APPLIED");
    runSuccessfully("delete", table, "747275636b", "--key-encoding", "hex");
    assertFailure(run("get", table, "truck"), 3, "has no row truck");
  }

  @Test
  void rowsWithAPrefixAreDeletedAndPurged() {
    for (String key : List.of("l", "m", "m1", "m2", "n")) {
      runSuccessfully("put", table, key, "value=1");
    }
    assertFailure(run("delete", table, "--prefix", "m"), 2, "confirm with --yes");
    assertFailure(run("delete", table, "--prefix", "", "--yes"), 2, "--prefix is empty");
    assertFailure(run("delete", table, "--yes"), 2, "either KEY or --prefix");
    assertFailure(run("delete", table, "l", "--prefix", "m", "--yes"), 2, "either KEY or --prefix");
    assertFailure(
        run("delete", table, "--prefix", "m", "--column-prefix", "v", "--yes"), 2, "whole rows");
    assertFailure(run("table", "purge", "absent"), 1, "table 'absent' does not exist");
    assertFailure(run("table", "purge", table, "--resume"), 1, "no purge of table");

    assertThat(runSuccessfully("delete", table, "--prefix", "m", "--yes"))
        .isEqualTo("deleted 3 rows\n");
    assertThat(runSuccessfully("table", "purge", table)).isEqualTo("purged table " + table + "\n");
    assertThat(runSuccessfully("scan", table, "--keys-only")).isEqualTo("l\nn\n");
  }

  @Test
  void streamIsReadFromAStoredCursor() {
    Object[] read = {
      "stream",
      "read",
      table,
      "--until-current",
      "--from",
      "full-copy",
      "--counter",
      "km",
      "--cursor-file",
      directory.resolve(table + ".cursor").toString()
    };
    runSuccessfully("put", table, "a", "c=1");
    assertFailure(run(read), 1, "no change stream");
    assertFailure(run("stream", "enable", table, "--retention", "25h"), 2, "retention");
    runSuccessfully("stream", "enable", table);

    assertThat(runSuccessfully(read)).hasLineCount(1).contains("\"type\":\"state\",\"key\":\"a\"");
    runSuccessfully("increment", table, "z", "km=5");
    assertThat(runSuccessfully(read))
        .hasLineCount(1)
        .contains("\"type\":\"mutation\",\"key\":\"z\"", "\"value\":5,");
    assertThat(runSuccessfully(read)).isEmpty();

    runSuccessfully("stream", "disable", table, "--yes");
    runSuccessfully("stream", "enable", table);
    assertFailure(run(read), 1, "created again");
  }

  @Test
  void readsSelectRowsAndCells() {
    for (String key : List.of("a", "n", "z")) {
      runSuccessfully("put", table, key, "f:x=1", "g:" + key + "=2", "h=3");
    }

    assertThat(runSuccessfully("scan", table, "--reverse", "--end", "z", "--keys-only"))
        .isEqualTo("n\na\n");
    assertThat(runSuccessfully("get", table, "z", "a", "--column-prefix", "g:", "--columns", "h"))
        .isEqualTo("z\tg:z\t2\nz\th\t3\na\tg:a\t2\na\th\t3\n");
    assertThat(runSuccessfully("count", table, "--column-start", "g:b", "--column-end", "h"))
        .isEqualTo("2\n");
    String line = runSuccessfully("get", table, "a", "--column-limit", "1", "--timestamps");
    String timestamp = line.replace("a\tf:x\t1\t", "").strip();
    assertThat(runSuccessfully("count", table, "--since", timestamp, "--json"))
        .isEqualTo("{\"row_count\":3}\n");
    assertFailure(run("get", table, "a", "--until", timestamp), 3, "no selected cell in row a");
    assertFailure(run("scan", table, "--since", "today"), 2, "'today' is neither a time");
  }

  @Test
  void errorsNameTheirCause() {
    assertFailure(run("get", "absent", "k"), 1, "table 'absent' does not exist");
    assertFailure(run("put", table, "k", "value"), 2, "COLUMN=VALUE");
    assertFailure(run("increment", table, "k", "n=1.5"), 2, "'1.5' of counter 'n'");
    assertFailure(run("get", table, "zz", "--key-encoding", "hex"), 2, "'zz' is not valid hex");
    assertFailure(run("table", "create", table), 1, table);
    assertFailure(run("table", "drop", table), 2, "--yes");
    assertFailure(run("drain", "127.0.0.1:1"), 1, "no server at 127.0.0.1:1");
    assertFailure(run("drain"), 2, "one of HOST:PORT, --rack and --machine");
    assertFailure(run("undrain", "--rack", "absent"), 2, "No server has rack='absent'");
    assertFailure(run("status", "--timeout", "soon"), 2, "'soon'");
  }

  @Test
  void alterNeedsConfirmationOnlyIfItDeletesData() {
    assertFailure(
        run("table", "alter", table, "--time-to-live", "1s"),
        2,
        "every cell, counters included, that is older than 1s");
    assertFailure(
        run("table", "alter", table, "--idempotency-key-retention", "1h"),
        2,
        "every idempotency key that is older than 1h");
    assertThat(runSuccessfully("table", "list")).containsPattern(table + " +forever +1d");

    runSuccessfully("table", "alter", table, "--time-to-live", "7d", "--yes");
    assertFailure(run("table", "alter", table, "--time-to-live", "6d"), 2, "confirm with --yes");
    for (String timeToLive : List.of("7d", "8d", "0")) {
      runSuccessfully("table", "alter", table, "--time-to-live", timeToLive);
    }
    runSuccessfully("table", "alter", table, "--idempotency-key-retention", "2d");
    assertThat(runSuccessfully("table", "list")).containsPattern(table + " +forever +2d");
  }

  @Test
  void tablesAndRangesAreAdministered() {
    String server = cluster.getServers().get(3).getAddress().toString();
    runSuccessfully("put", table, "x", "c=v");
    runSuccessfully("table", "alter", table, "--time-to-live", "30d", "--yes");
    runSuccessfully("table", "grant", table, "worker", "read", "write");
    runSuccessfully("table", "revoke", table, "worker", "read");
    runSuccessfully("table", "flush", table);
    runSuccessfully("range", "split", table, "t");
    runSuccessfully("range", "move", table, "x", server);

    assertThat(runSuccessfully("table", "list"))
        .containsPattern(table + " +30d +1d +worker=\\[WRITE]");
    assertThat(runSuccessfully("range", "list", table))
        .containsPattern("\nt +\\(last\\) +" + server);
    runSuccessfully("drain", server);
    assertThat(run("status").output()).containsPattern(server + " +draining +0 ");
    runSuccessfully("undrain", server);
    assertThat(runSuccessfully("get", table, "x")).isEqualTo("x\tc\tv\n");
    runSuccessfully("table", "drop", table, "--yes");
    assertThat(runSuccessfully("table", "list", "--json")).doesNotContain('"' + table + '"');
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        CLEAN_CSV,
        "Trips, January 2026\n" + CLEAN_CSV,
        ",key,city,note\n0,t1,Zürich,\"a,b\"\n1,t2,Oslo,\n",
        "\uFEFFsep=;\nFleet report;;\n\n Key ;city;note;\nt1;Zürich;a,b;\n;;;\nt2;Oslo;;\n",
        "note\tkey\tcity\r\"a,b\"\tt1\tZürich\r\tt2\tOslo",
      })
  void spreadsheetFilesGiveTheCleanResult(String content) throws IOException {
    assertThat(runSuccessfully("import", table, writeFile("in.csv", content)))
        .isEqualTo("imported 2 rows\n");

    assertThat(runSuccessfully("export", table, "-", "--format", "csv", "--plain"))
        .isEqualTo(CLEAN_CSV);
  }

  @Test
  void unreadableFilesNameTheCause() throws IOException {
    Path latin = Files.write(directory.resolve("latin.csv"), CLEAN_CSV.getBytes(ISO_8859_1));

    assertFailure(run("import", table, latin), 1, "--charset");
    assertFailure(run("import", table, writeFile("id.csv", "id,a\n1,2\n")), 1, "--key-column");
    assertFailure(
        run("import", table, writeFile("twice.csv", "key,a,a\n1,2,3\n")),
        1,
        "two columns named 'a'");
    assertFailure(run("import", table, writeFile("array.json", "[{\"key\":1}]")), 1, "JSON array");
    assertFailure(run("import", "absent", writeFile("in.csv", CLEAN_CSV)), 1, "does not exist");
    assertFailure(
        run("import", table, writeFile("case.csv", "key,N\na,1\n"), "--counter", "n"),
        2,
        "not in the header");
    assertFailure(
        run("import", table, writeFile("sum.csv", "key,n\na,1\nTotal,1\n")), 0, "summary");
    runSuccessfully("import", table, latin, "--charset", "windows-1252");
    assertThat(runSuccessfully("get", table, "t1")).contains("Zürich");
  }

  @Test
  void rejectedRowsCanBeCorrectedAndImportedAgain() throws IOException {
    Path input =
        writeFile("mixed.csv", "key,n\na,1\nb,1.5\n,2\nc,3,4\n" + "k".repeat(5_000) + ",5\n");

    CommandResult result = run("import", table, input, "--counter", "n");

    assertFailure(result, 4, "line 3: value '1.5' of counter 'n'");
    assertThat(result.output()).startsWith("imported 1 rows; rejected 4");
    String rejects = Files.readString(Path.of(input + ".rejected.csv"));
    assertThat(rejects).contains("line 4: the key field", "line 5: field 3", "line 6: NOT_APPLIED");
    Path corrected = writeFile("corrected.csv", rejects.replace(",b,1.5", ",b,15"));
    assertThat(run("import", table, corrected, "--counter", "n").output())
        .startsWith("imported 1 rows");
    assertThat(runSuccessfully("scan", table, "--counter", "n")).isEqualTo("a\tn\t1\nb\tn\t15\n");
  }

  @Test
  void rejectsFileOfAnEarlierImportIsReportedAsOutdated() throws IOException {
    Path input = writeFile("outdated.csv", "key,n\na,1\n,2\n");
    assertFailure(run("import", table, input), 4, "line 3");
    Files.writeString(input, "key,n\na,1\nb,2\n");

    assertFailure(run("import", table, input), 0, ".rejected.csv is from an earlier import");
  }

  @Test
  void importOfASlowPipeStopsAtItsFirstFailure() {
    // The import reads the first 64 KiB before it writes. All records together fit in its window.
    Iterator<String> chunks =
        Stream.concat(
                Stream.of("key,c\na," + "x".repeat(1 << 17) + "\n"),
                Collections.nCopies(3_000, "b,1\n").stream())
            .iterator();
    InputStream originalInput = System.in;
    System.setIn(
        new SequenceInputStream(
            Iterators.asEnumeration(
                Iterators.transform(
                    chunks,
                    chunk -> {
                      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
                      return new ByteArrayInputStream(chunk.getBytes(UTF_8));
                    }))) {
          @Override
          public void close() {
            // The inherited method would consume all chunks.
          }
        });
    try {
      assertFailure(run("import", "absent", "-", "--format=csv"), 1, "line 2: NOT_APPLIED");
    } finally {
      System.setIn(originalInput);
    }

    assertThat(chunks).hasNext();
  }

  @Test
  void jsonValuesKeepTheirSpelling() throws IOException {
    Path input =
        writeFile(
            "in.jsonl", "{\"key\":7,\"a\":1.50,\"b\":{\"c\": [1e3]},\"d\":null}\n\n{\"key\":\n");

    assertFailure(run("import", table, input), 4, "line 3: invalid JSON");

    assertThat(runSuccessfully("scan", table)).isEqualTo("7\ta\t1.50\n7\tb\t{\"c\": [1e3]}\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "jsonl"})
  void exportRoundTripsAndHoldsNoFormula(String format) throws IOException {
    runSuccessfully("put", table, "@key", "a==1+1", "b='=quoted", "c=-5", "d= two\nlines ", "e=-x");
    runSuccessfully("increment", table, "@key", "n=7");
    runSuccessfully("put", table, "other", "_error=a cell", "a=ends with an em space\u2003");
    Path file = directory.resolve("out." + format);

    assertFailure(run("export", table, file), 2, "--counter n");
    assertThat(file).doesNotExist();
    runSuccessfully("export", table, file, "--counter", "n");
    assertFailure(run("export", table, file), 2, "--overwrite");

    if (format.equals("csv")) {
      assertThat(Files.readString(file))
          .startsWith("\uFEFFkey,")
          .contains("'@key,,'=1+1,''=quoted,-5,", ",'-x,7");
    }
    runSuccessfully("table", "create", table + "-copy");
    runSuccessfully("import", table + "-copy", file, "--counter", "n");
    assertThat(runSuccessfully("scan", table + "-copy")).isEqualTo(runSuccessfully("scan", table));
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "tsv", "jsonl"})
  void importNeedsNoFlagOfTheExport(String format) {
    runSuccessfully("increment", table, "r", "n=12345678");
    runSuccessfully("put", table, "r", "empty=", "text=x;=1+1;y");
    Path file = directory.resolve("flags." + format);
    runSuccessfully("export", table, file, "--counter=n", "--key-encoding=hex");
    String expectedRows = runSuccessfully("scan", table);
    runSuccessfully("delete", table, "r");

    runSuccessfully("import", table, file);

    assertThat(runSuccessfully("scan", table)).isEqualTo(expectedRows);
    assertThat(runSuccessfully("increment", table, "r", "n=1")).isEqualTo("n=12345679\n");
  }

  @Test
  void selectedColumnsKeepEmptyCells() {
    runSuccessfully("put", table, "r", "a=", "b=x;=1+1;y", "c=3", "--timestamp=5");

    assertThat(runSuccessfully("export", table, "-", "--format=csv", "--columns=c"))
        .matches("key,c,_rowshard\r\nr,3,first=true&timestamp=5&lines=\\w{8}\\.1&last=true\r\n");
    assertThat(runSuccessfully("export", table, "-", "--format=csv", "--columns=b,a"))
        .matches(
            "key,b,a,_rowshard\r\nr,x;'=1\\+1;y,,first=true&empty=a&escaping=all&timestamp=5&lines=\\w{8}\\.1&last=true\r\n");
  }

  @Test
  void exportWithoutMetadataIsStillRead() throws IOException {
    // Commit 07e0e70 exported these bytes.
    Path file = writeFile("old.csv", "\uFEFFkey,a,b,c,n\r\n-5,'=1,x;'=2,\"p,q\r\nr,s,t,u\",7\r\n");

    assertFailure(run("import", table, file, "--counter=n"), 0, "--legacy-export");
    assertThat(runSuccessfully("scan", table)).contains("\ta\t'=1\n");
    runSuccessfully("import", table, file, "--counter=n", "--legacy-export");

    assertThat(runSuccessfully("scan", table, "--counter=n", "--json"))
        .isEqualTo(
            "{\"key\":\"-5\",\"cells\":{\"a\":\"=1\",\"b\":\"x;'=2\",\"c\":\"p,q\\r\\nr,s,t,u\",\"n\":7}}\n");
  }

  @Test
  void rowAboveTheMutationLimitRoundTripsInHex() throws IOException {
    String value = "ab".repeat(Limits.MAX_CELL_BYTES);
    Path input =
        writeFile(
            "large.jsonl",
            "{\"key\":\"r\",\"a\":\"%s\",\"b\":\"%s\",\"_rowshard\":\"first=true&value-encoding=hex&timestamp=5&last=true\"}\n"
                .formatted(value, value));
    Path output = directory.resolve("large-export.jsonl");

    runSuccessfully("import", table, input);
    runSuccessfully("export", table, output, "--value-encoding=hex");

    Files.writeString(output, Files.readString(output).replaceFirst("&lines=\\w{8}\\.1", ""));
    assertThat(Files.mismatch(input, output)).isEqualTo(-1);
  }

  @Test
  void strayQuotesDoNotJoinRecords() throws IOException {
    Path file =
        writeFile("albums.tsv", "key\ttitle\nk1\t\"Heroes\nk2\tLow\nk3\tSingle 12\"\nk4\tLodger\n");

    assertFailure(run("import", table, file), 4, "line 2: a quoted line break is ambiguous");
    assertThat(runSuccessfully("import", table, file, "--quoting=standard"))
        .isEqualTo("imported 2 rows\n");
    assertThat(runSuccessfully("import", table, file, "--quoting=none"))
        .isEqualTo("imported 4 rows\n");
    assertThat(runSuccessfully("get", table, "k1")).isEqualTo("k1\ttitle\t\"Heroes\n");
    assertFailure(
        run("import", table, writeFile("open.csv", "key,a\nk1,\"x\nk2,y\n")),
        1,
        "line 2: a field starts with a quote");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "12 Main St\nSpringfield, IL 62704",
        "{\n  \"a\": 1,\n  \"b\": 2,\n  \"c\": 3\n}",
        "x\nk2,y",
        "'-'"
      })
  void standardCsvIsImportedLiterally(String value) throws IOException {
    Path file =
        writeFile("literal.csv", "_error,key\n\"%s\",k1\n".formatted(value.replace("\"", "\"\"")));

    assertThat(runSuccessfully("import", table, file)).isEqualTo("imported 1 rows\n");

    JsonNode row = new ObjectMapper().readTree(runSuccessfully("get", table, "k1", "--json"));
    assertThat(row.at("/cells/_error").asText()).isEqualTo(value);
  }

  @Test
  void exportWithLineCountsIsStillRead() throws IOException {
    // Commit 0793b80 exported these bytes.
    Path file =
        writeFile("lines.tsv", "\uFEFFkey\ta\tb\t_rowshard\r\nk\t'=1\t\"p\tq\nr\"\tlines=2\r\n");

    runSuccessfully("import", table, file);

    assertThat(runSuccessfully("get", table, "k", "--json"))
        .isEqualTo("{\"key\":\"k\",\"cells\":{\"a\":\"=1\",\"b\":\"p\\tq\\nr\"}}\n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "csv|2|k2,12500000,",
        "csv|1|k2,12500000,",
        "csv|1|k2,12500000,escaping=all",
        "jsonl|0|{\"key\":\"k2\",\"cents\":12500000}"
      })
  void recordAddedToAnExportHasItsCounters(String format, int lineIndex, String addedLine)
      throws IOException {
    runSuccessfully("increment", table, "k1", "cents=7");
    Path file = directory.resolve(table + "." + format);
    runSuccessfully("export", table, file, "--counter=cents");
    List<String> lines = new ArrayList<>(Files.readAllLines(file));
    lines.add(lineIndex, addedLine);

    runSuccessfully("import", table, Files.write(file, lines));

    assertThat(runSuccessfully("increment", table, "k2", "cents=1")).isEqualTo("cents=12500001\n");
  }

  @Test
  void jsonErrorAtASupplementaryCharacterRejectsOnlyItsLine() throws IOException {
    String invalidLine = "{\"key\":\"a\",\"note\":\"said \"\ud83d\ude00\"\"}";
    Path file = writeFile("emoji.jsonl", invalidLine + "\n{\"key\":\"b\",\"note\":\"valid\"}\n");

    assertFailure(run("import", table, file), 4, "invalid JSON");

    assertThat(Files.readString(Path.of(file + ".rejected.jsonl"))).contains("\ud83d\ude00");
    runSuccessfully("get", table, "b");
  }

  @Test
  void rejectsFileKeepsTheCountersOfItsInput() throws IOException {
    Path file = writeFile("edited.csv", "key,n,_rowshard\nk1,7,counter=n\nk2,1.5,\n");
    assertFailure(run("import", table, file), 4, "'1.5' of counter 'n'");
    String rejects = Files.readString(Path.of(file + ".rejected.csv"));

    runSuccessfully("import", table, writeFile("fixed.csv", rejects.replace(",1.5", ",15")));

    assertThat(runSuccessfully("increment", table, "k2", "n=1")).isEqualTo("n=16\n");
  }

  @Test
  void recordAddedToAnEncodedExportIsAmbiguous() throws IOException {
    Path file = writeFile("encoded.csv", "key,a,_rowshard\n6b32,y,\n6b31,x,key-encoding=hex\n");

    assertFailure(run("import", table, file), 4, "line 2: other records name an encoding");
    runSuccessfully("import", table, file, "--key-encoding=hex");

    assertThat(runSuccessfully("scan", table)).isEqualTo("k1\ta\tx\nk2\ta\ty\n");
  }

  @Test
  void summaryDistinguishesRecordsFromRows() throws IOException {
    Path file = writeFile("repeated.csv", "key,c\n" + "a,1\nb,1\nc,1\nd,1\ne,1\n".repeat(112));

    assertThat(runSuccessfully("import", table, file))
        .isEqualTo("imported 560 records into 5 rows\n");
  }

  @Test
  void renamedCounterIsRefused() throws IOException {
    assertFailure(
        run("import", table, writeFile("renamed.csv", "key,N,_rowshard\nr,7,counter=n\n")),
        4,
        "names the column 'n'");
    assertThat(runSuccessfully("scan", table)).isEmpty();
  }

  @Test
  void counterAcceptsOnlyExactFloats() throws IOException {
    Path file =
        writeFile(
            "floats.csv", ",key,n\n0,a,7.0\n1,b,35.000\n2,c,9007199254740992.0\n3,d,1.2E+11\n");

    assertFailure(run("import", table, file, "--counter=n"), 4, "'35.000' of counter 'n'");

    assertThat(runSuccessfully("scan", table, "--counter=n")).isEqualTo("a\tn\t7\n");
  }

  @Test
  void unnamedFirstColumnCanBeTheKey() throws IOException {
    runSuccessfully("import", table, writeFile("index.csv", ",a\nk,1\n"), "--key-column", "");

    assertThat(runSuccessfully("scan", table)).isEqualTo("k\ta\t1\n");
  }

  @Test
  void failedImportKeepsThePreviousRejectsFile(@TempDir Path outputDirectory) throws IOException {
    Path rejects = Files.writeString(outputDirectory.resolve("rejects.csv"), "previous");
    Path input = writeFile("failing.csv", "key,a\n" + ",no key\n".repeat(70_000) + "k,\"open");

    assertFailure(run("import", table, input, "--rejects", rejects), 1, "rejected line 2");

    assertThat(outputDirectory.toFile().list()).containsExactly("rejects.csv");
    assertThat(rejects).hasContent("previous");
  }

  @Test
  void overwriteKeepsLinksAndPermissions() throws IOException {
    Path file = writeFile("private.jsonl", "previous");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    Path link = Files.createSymbolicLink(directory.resolve("link.jsonl"), file);

    runSuccessfully("export", table, link, "--overwrite");

    assertThat(file).hasContent("{\"_rowshard\":\"first=true&last=true\"}");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  @ParameterizedTest
  @ValueSource(strings = {"increment", "append"})
  void suppressedWriteIsReported(String command) {
    Object[] arguments = {command, table, "r", "c=7", "--idempotency-key=e1", "--json"};

    assertThat(runSuccessfully(arguments)).contains("\"duplicate\":false");
    CommandResult repetition = run(arguments);

    assertFailure(repetition, 0, "duplicate: an earlier write with --idempotency-key=e1");
    assertThat(repetition.output()).contains("\"duplicate\":true");
    assertFailure(run("append", table, "r", "log=x", "--idempotency-key=e1"), 1, "NOT_APPLIED");
  }

  @Test
  void minimumLongIsNotAnAbsentTimeFlag() {
    runSuccessfully("put", table, "r", "a=kept");
    String maxTimestamp = "--max-timestamp=" + Long.MIN_VALUE;
    String eventTime = "--event-time=" + Long.MIN_VALUE;

    assertFailure(run("delete", table, "r", maxTimestamp), 1, "is negative");
    assertFailure(run("delete", table, "--prefix=r", "--yes", maxTimestamp), 2, "excludes");
    assertFailure(run("put", table, "r", "a=1", "--timestamp=" + Long.MIN_VALUE), 1, "is negative");
    assertFailure(run("increment", table, "r", "n=1", eventTime), 2, "needs --idempotency-key");
    assertFailure(
        run("append", table, "r", "a=1", "--idempotency-key=k", eventTime), 1, "is negative");
    assertThat(runSuccessfully("get", table, "r")).isEqualTo("r\ta\tkept\n");
  }

  @Test
  void writesTakeTimestampsAndConditions() {
    runSuccessfully("put", table, "r", "a:x=new", "a:y=new", "--timestamp=20");
    runSuccessfully("put", table, "r", "a:x=late", "a:z=late", "b=late", "--timestamp=10");
    runSuccessfully("delete", table, "r", "--column-prefix=a:", "--max-timestamp=19");
    runSuccessfully("append", table, "r", "b=r", "--if=a:x>=new");
    assertThat(run("put", table, "r", "b=lost", "--if-absent=a:y").exitCode()).isEqualTo(6);
    assertThat(run("increment", table, "r", "n=1", "--if=b<later").exitCode()).isEqualTo(6);

    assertThat(runSuccessfully("get", table, "r"))
        .isEqualTo("r\ta:x\tnew\nr\ta:y\tnew\nr\tb\tlater\n");
    assertFailure(run("put", table, "r", "b=1", "--if=b"), 2, "must have the form COLUMN=VALUE");
    assertFailure(run("put", table, "r", "b=1", "--timestamp=" + Long.MAX_VALUE), 1, "a day ahead");
    assertFailure(
        run("append", table, "r", "b=1", "--idempotency-key=k", "--event-time=1"),
        1,
        "eventTimeMillis 1");
  }

  @Test
  void locateNamesTheRangeOfAKey() throws IOException {
    JsonNode ranges =
        new ObjectMapper().readTree(runSuccessfully("range", "list", table, "--json"));

    assertThat(runSuccessfully("range", "locate", table, "lzz", "--json"))
        .isEqualTo("[" + ranges.get(0) + "]\n");
    assertThat(runSuccessfully("range", "locate", table, "m", "--json"))
        .isEqualTo("[" + ranges.get(1) + "]\n");
    assertThat(runSuccessfully("range", "locate", table, "ff", "--key-encoding=hex", "--details"))
        .matches("START KEY .* RACK +ID +ROWS/S +STORED\n6d +\\(last\\) +\\S+ +- +\\d+ +0 +0 B\n");
  }

  @Test
  void plainExportOmitsMetadataAndStillEscapesFormulas() {
    runSuccessfully("put", table, "r", "note==1+1");
    runSuccessfully("increment", table, "r", "km=5");

    assertThat(runSuccessfully("export", table, "-", "--format=csv", "--counter=km", "--plain"))
        .isEqualTo("key,km,note\r\nr,5,'=1+1\r\n");
    assertThat(runSuccessfully("export", table, "-", "--format=jsonl", "--counter=km", "--plain"))
        .isEqualTo("{\"key\":\"r\",\"km\":5,\"note\":\"=1+1\"}\n");
  }

  @Test
  void unauthenticatedStatusPageOmitsRowKeys() throws IOException {
    runSuccessfully("range", "split", table, "secret");
    String json;
    do {
      runSuccessfully("put", table, "secret", "c=v");
      json = fetchPage(cluster.getNodes().get(0), "/status.json");
    } while (!new ObjectMapper()
        .readTree(json)
        .at("/load/busiest_rows")
        .findValuesAsText("table")
        .contains(table));

    assertThat(json).contains("\"host\":\"127.0.0.1\"").doesNotContain("secret");
  }

  @Test
  void everyNodeServesTheStatusPage() throws IOException {
    for (LocalNode node : cluster.getNodes()) {
      assertThat(fetchPage(node, "/status")).contains("<title>Rowshard status</title>");
      JsonNode status = new ObjectMapper().readTree(fetchPage(node, "/status.json"));
      assertThat(status.get("servers")).hasSize(4);
      assertThat(status.get("tables")).extracting(JsonNode::asText).contains(table);
    }
  }

  @Test
  void billingExampleBillsOnceAcrossACrash() throws Exception {
    assertThat(runExample("--crash")).contains("starting at offset 0", "crashing");
    assertThat(runExample(""))
        .contains("starting at offset 4000", "billed 39994 cents, expected 39994");
  }

  private static String runExample(String flag) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                "../examples/BillingWorker.java",
                cluster.getBootstrapServers(),
                flag)
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    process.waitFor();
    return output;
  }

  private static String fetchPage(LocalNode node, String path) throws IOException {
    URI uri = URI.create("http://127.0.0.1:" + Iterables.getLast(node.getPorts()) + path);
    try (InputStream body = uri.toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }

  private static Path writeFile(String name, String content) throws IOException {
    return Files.writeString(directory.resolve(name), content);
  }

  private static CommandResult run(Object... arguments) {
    return runCommand(
        Stream.concat(
                Arrays.stream(arguments),
                Stream.of("--bootstrap-servers", cluster.getBootstrapServers()))
            .toArray());
  }

  private static String runSuccessfully(Object... arguments) {
    CommandResult result = run(arguments);
    assertThat(result.exitCode()).as(result.error()).isZero();
    return result.output();
  }

  private static void assertFailure(
      CommandResult result, int expectedExitCode, String expectedCause) {
    assertThat(result.error()).contains(expectedCause).doesNotContain("Exception");
    assertThat(result.exitCode()).as(result.error()).isEqualTo(expectedExitCode);
  }
}
