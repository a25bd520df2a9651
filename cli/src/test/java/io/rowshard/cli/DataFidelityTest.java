package io.rowshard.cli;

import static io.rowshard.cli.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.TableOptions;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command that exits with 0 has stored or printed exactly what its arguments and files say. */
@Timeout(300)
final class DataFidelityTest {
  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static int tableCount;

  private final String table = "table-" + tableCount++;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        TestPorts.buildCluster(LocalCluster.builder(directory.resolve("data")).serverCount(3));
    cluster.start();
  }

  @BeforeEach
  void createTable() {
    expectExitCode(0, "table", "create", table);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"-hX9q2Lw", "-h", "--help"})
  void keyIsNeverTakenForARequestForHelp(String key) {
    expectExitCode(2, "increment", table, key, "cents=7");

    String servers = "--bootstrap-servers=" + cluster.getBootstrapServers();
    assertThat(runCommand("increment", servers, "--", table, key, "cents=7").output())
        .isEqualTo("cents=7\n");
  }

  @Test
  void paddingBelongsToABase64Column() {
    String encoding = "--column-encoding=base64";

    expectExitCode(0, "put", table, "r", encoding, "YQ===1", "YWI==2", "YWJj==3", "Yg=4");

    assertThat(expectExitCode(0, "get", table, "r").output())
        .isEqualTo("r\ta\t1\nr\tab\t2\nr\tabc\t=3\nr\tb\t4\n");
    expectExitCode(0, "put", table, "r", encoding, "Yg=5", "--if=YQ===1");
    expectExitCode(0, "put", table, "r", encoding, "Yg=5", "--if=YWI=!=1");
    expectExitCode(2, "put", table, "r", encoding, "YQ==1");
  }

  @Test
  void columnIsNotPrintedAsTheEscapedFormOfAnother() {
    expectExitCode(0, "put", table, "r", "a\n=1", "a\\x0a=2");

    assertThat(expectExitCode(0, "get", table, "r", "--json").output()).contains("\"1\"", "\"2\"");
  }

  @Test
  void exportSelectsColumnsByTheirBytes() {
    expectExitCode(0, "increment", table, "r", "km=42");
    expectExitCode(0, "put", table, "s", "other=1");
    Object[] export = {"export", table, "-", "--format=csv", "--plain", "--column-encoding=hex"};

    CommandResult result =
        expectExitCode(0, addArguments(export, "--columns=6B6D,00", "--counter=6B6D"));

    assertThat(result.output()).isEqualTo("key,6b6d,00\r\nr,42,\r\n");
    assertThat(result.error()).contains("no exported row has the column '00'");
  }

  @Test
  void argumentThatTheLocaleCannotDecodeIsRefused() {
    expectExitCode(2, "export", table, "-", "--format=csv", "--columns=sj\uFFFD");
    expectExitCode(2, "table", "create", "sj\uFFFD");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void correctedRejectsImportWithOrWithoutTheFirstFlags(boolean repeatsFlags) throws IOException {
    Path input = directory.resolve(table + ".csv");
    Files.writeString(input, "vin,trips,note\n72,1o,\"5\" Bodø\n", ISO_8859_1);
    Object[] flags = {
      "--key-column=vin",
      "--key-encoding=hex",
      "--counter=trips",
      "--charset=windows-1252",
      "--quoting=none"
    };
    expectExitCode(4, addArguments(new Object[] {"import", table, input}, flags));
    Path rejects = Path.of(input + ".rejected.csv");
    Files.writeString(rejects, Files.readString(rejects).replace(",1o,", ",10,"));
    Object[] command = {"import", table, rejects};

    expectExitCode(0, repeatsFlags ? addArguments(command, flags) : command);

    expectExitCode(0, "increment", table, "r", "trips=1");
    assertThat(expectExitCode(0, "scan", table, "--counter=trips").output())
        .isEqualTo("r\tnote\t\"5\" Bodø\nr\ttrips\t11\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "jsonl"})
  void importRestoresTimestampsOverNewerCells(String format) {
    expectExitCode(0, "put", table, "r", "a=1", "b.&=2", "--timestamp=10");
    expectExitCode(0, "put", table, "r", "c=3");
    String expectedCells = expectExitCode(0, "scan", table, "--timestamps").output();
    Path file = directory.resolve(table + "." + format);
    expectExitCode(0, "export", table, file);
    expectExitCode(0, "put", table, "r", "a=newer");

    expectExitCode(0, "import", table, file);

    assertThat(expectExitCode(0, "scan", table, "--timestamps").output()).isEqualTo(expectedCells);
  }

  @Test
  void expiredRecordIsRejectedUnlessTimestampsAreReset() throws IOException {
    expectExitCode(0, "table", "alter", table, "--time-to-live=1d", "--yes");
    Path file =
        Files.writeString(directory.resolve("expired.csv"), "key,a,_rowshard\nr,1,timestamp=10\n");

    assertThat(expectExitCode(4, "import", table, file).error()).contains("has already expired");
    expectExitCode(0, "import", table, file + ".rejected.csv", "--reset-timestamps");

    expectExitCode(0, "get", table, "r");
  }

  @ParameterizedTest
  @CsvSource({
    "10.a,has already expired",
    "10.b,has already expired",
    "99999999999999.a,ahead",
    "99999999999999.b,ahead"
  })
  void rejectedRecordAbove16MibStoresNoCell(String cellTimestamp, String expectedCause)
      throws IOException {
    expectExitCode(0, "table", "alter", table, "--time-to-live=1d", "--yes");
    String value = "x".repeat(9 << 20);
    Path file =
        Files.writeString(
            directory.resolve("large.csv"),
            "key,a,b,_rowshard\nr,%s,%s,timestamp=%d&cell-timestamp=%s\n"
                .formatted(value, value, System.currentTimeMillis(), cellTimestamp));

    assertThat(expectExitCode(4, "import", table, file).error()).contains(expectedCause);

    expectExitCode(3, "get", table, "r");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "jsonl"})
  void truncatedExportIsImportedOnlyWithAFlag(String format) throws IOException {
    expectExitCode(0, "put", table, "r", "a=1");
    expectExitCode(0, "put", table, "s", "a=2");
    String export = expectExitCode(0, "export", table, "-", "--format=" + format).output();
    String truncated = export.substring(0, export.strip().lastIndexOf('\n') + 1);
    Path file = Files.writeString(directory.resolve(table + "." + format), truncated);
    expectExitCode(0, "delete", table, "r");

    assertThat(expectExitCode(1, "import", table, file).error())
        .contains("may be truncated", "0 records were imported");
    expectExitCode(3, "get", table, "r");

    InputStream originalInput = System.in;
    try (InputStream pipe = Files.newInputStream(file)) {
      System.setIn(pipe);
      assertThat(expectExitCode(1, "import", table, "-", "--format=" + format).error())
          .contains("may be truncated", "1 records were imported");
    } finally {
      System.setIn(originalInput);
    }
    assertThat(expectExitCode(0, "import", table, file, "--allow-partial").output())
        .isEqualTo("imported 1 rows\n");
  }

  @Test
  void missingFileIsReportedWithItsCause() {
    Path file = directory.resolve("missing.csv");

    assertThat(expectExitCode(1, "import", table, file).error())
        .contains(file.toString(), "no such file");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "jsonl"})
  void exportWithTheHeadersNamesAsKeysAndValuesNeedsNoFlag(String format) throws IOException {
    expectExitCode(0, "put", table, "key", "n=n");
    expectExitCode(0, "put", table, "KEY", "n=key");
    expectExitCode(0, "put", table, "_rowshard", "n=first=true&timestamp=5");
    String export = expectExitCode(0, "export", table, "-", "--format=" + format).output();
    Path file = Files.writeString(directory.resolve(table + "." + format), export);
    String target = table + "-copy";
    expectExitCode(0, "table", "create", target);

    expectExitCode(0, "import", target, file);

    assertThat(expectExitCode(0, "export", target, "-", "--format=" + format).output())
        .isEqualTo(export);
  }

  @ParameterizedTest
  @CsvSource({"csv,--columns=a", "csv,--raw", "jsonl,--columns=a"})
  void emptyExportIsImported(String format, String flag) {
    Path file = directory.resolve(table + "." + format);
    expectExitCode(0, "export", table, file, flag);

    assertThat(expectExitCode(0, "import", table, file).output()).isEqualTo("imported 0 rows\n");
  }

  @Test
  void rejectedRecordKeepsNoTimestampThatWasReset() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("reset.csv"), "key,a,_rowshard\nr,x,counter=a&timestamp=10\n");

    expectExitCode(4, "import", table, file, "--reset-timestamps");

    assertThat(Path.of(file + ".rejected.csv")).content().endsWith(",r,x,counter=a\r\n");
  }

  @Test
  void timestampedRecordMayExceedTheColumnsOfAMutation() throws IOException {
    String record =
        IntStream.range(100_000, 170_000)
            .mapToObj("\"%d\":\"\","::formatted)
            .collect(
                Collectors.joining("", "{\"key\":\"r\",", "\"_rowshard\":\"timestamp=10\"}\n"));

    expectExitCode(0, "import", table, Files.writeString(directory.resolve("wide.jsonl"), record));

    assertThat(
            expectExitCode(0, "export", table, "-", "--format=jsonl")
                .output()
                .replaceFirst("lines=\\w{8}", "lines=ID"))
        .isEqualTo(record.replace("timestamp=10", "first=true&timestamp=10&lines=ID.1&last=true"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "jsonl"})
  void importNeedsNeitherTheKeyColumnNorTheSelectionOfTheExport(String format) {
    expectExitCode(0, "increment", table, "r", "trips=1");
    expectExitCode(0, "put", table, "s", "other=1");
    Path file = directory.resolve(table + "." + format);
    expectExitCode(
        0, "export", table, file, "--counter=trips", "--key-column=vin", "--columns=trips");

    assertThat(expectExitCode(0, "import", table, file).output()).isEqualTo("imported 1 rows\n");
  }

  @Test
  void retentionOfAThousandYearsIsListedAndParsed() {
    try (RowshardClient client = RowshardClient.connect(cluster.getBootstrapServers())) {
      client.admin().alterTable(table, new TableOptions(Duration.ZERO, Duration.ofDays(365_000)));
    }

    expectExitCode(0, "table", "alter", table, "--time-to-live=400000d", "--yes");

    assertThat(expectExitCode(0, "table", "list").output())
        .containsPattern(table + " +400000d +365000d");
  }

  @Test
  void failedOutputFailsAReadButNotASavedWrite() {
    assertThat(runWithClosedOutput("increment", table, "r", "n=1")).isZero();
    assertThat(runWithClosedOutput("get", table, "r")).isOne();
  }

  @Test
  void sparseFileIsImportedInASmallHeap() throws Exception {
    String header =
        IntStream.range(0, 3_000)
            .mapToObj(",c%d"::formatted)
            .collect(Collectors.joining("", "key", "\n"));
    Path file = directory.resolve("sparse.csv");
    Files.writeString(file, header + ("r" + ",".repeat(3_000) + "1\n").repeat(8_000));

    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx80m",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                RowshardCommand.class.getName(),
                "import",
                table,
                file.toString(),
                "--bootstrap-servers=" + cluster.getBootstrapServers())
            .redirectErrorStream(true)
            .start();

    assertThat(process.getInputStream())
        .asString(ISO_8859_1)
        .contains("imported 8000 records into");
    assertThat(process.waitFor()).isZero();
  }

  private static int runWithClosedOutput(String... arguments) {
    PrintWriter output = new PrintWriter(new StringWriter());
    output.close();
    return RowshardCommand.createCommandLine(arguments)
        .setOut(output)
        .setErr(new PrintWriter(new StringWriter()))
        .execute(
            ObjectArrays.concat(arguments, "--bootstrap-servers=" + cluster.getBootstrapServers()));
  }

  private static Object[] addArguments(Object[] command, Object... arguments) {
    return ObjectArrays.concat(command, arguments, Object.class);
  }

  private static CommandResult expectExitCode(int expectedExitCode, Object... arguments) {
    CommandResult result =
        runCommand(addArguments(arguments, "--bootstrap-servers", cluster.getBootstrapServers()));
    assertThat(result.exitCode()).as(result.error()).isEqualTo(expectedExitCode);
    return result;
  }
}
