package io.rowshard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.rowshard.client.RowshardClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests that files and arguments are read as their authors meant them, or are refused. */
@Timeout(300)
final class AmbiguousInputTest {
  @TempDir static Path directory;
  @AutoClose private static LocalCluster cluster;
  @AutoClose private static RowshardClient client;
  private static int tableCount;

  private final String table = "table-" + tableCount++;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        TestPorts.buildCluster(LocalCluster.builder(directory.resolve("data")).serverCount(3));
    cluster.start();
    client = RowshardClient.connect(cluster.getBootstrapServers());
  }

  @BeforeEach
  void createTable() {
    client.admin().createTable(table, List.of());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key,note,cents,trips\na,flat tire\nreplaced,125000,7\n",
        "key,note,cents,trips\na,125000,7\n",
        "key,note,cents,trips\na,ok,12",
        "key,note,cents,_rowshard\na,125000,timestamp=5\n"
      })
  void shortRecordIsRejectedAlsoFromTheRejectsFile(String csv) throws IOException {
    Path file = writeFile(".csv", csv);

    run(4, "import", table, file);
    run(4, "import", table, file + ".rejected.csv");

    assertThat(run(0, "scan", table)).isEmpty();
  }

  @Test
  void flagPermitsShortRecordsThatEndWithALineBreak() throws IOException {
    run(4, "import", table, writeFile(".csv", "key,x,y\na,1\nb,2"), "--allow-short-records");

    assertThat(run(0, "scan", table)).isEqualTo("a\tx\t1\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"| key | x |\n|:---|---:|\n| a | 1 |\n", "key,x\n---,-\na,1\n", "key,x,,\na,1\n"})
  void decorationOfTheHeaderIsIgnored(String csv) throws IOException {
    run(0, "import", table, writeFile(".csv", csv));

    assertThat(run(0, "scan", table)).isEqualTo("a\tx\t1\n");
  }

  @Test
  void recordOfShortDashesIsNotAnUnderline() throws IOException {
    run(0, "import", table, writeFile(".csv", "key,country\n--,-\n"));

    assertThat(run(0, "scan", table)).isEqualTo("--\tcountry\t-\n");
  }

  @Test
  void titleWithAnotherDelimiterIsNotTakenForTheHeader() throws IOException {
    Path file = writeFile(".csv", "Filter: all, key\nkey;x;y\na;1,5;2\n");

    assertThat(run(1, "import", table, file)).contains("--delimiter");
    run(0, "import", table, file, "--delimiter=;");

    assertThat(run(0, "scan", table)).isEqualTo("a\tx\t1,5\na\ty\t2\n");
  }

  @Test
  void concatenatedJsonLinesMayHaveByteOrderMarks() throws IOException {
    run(0, "import", table, writeFile(".jsonl", "\ufeff{\"key\":\"a\",\"x\":1}\n".repeat(2)));
  }

  @Test
  void listOfCountersStoresNoText() throws IOException {
    Path file = writeFile(".jsonl", "{\"key\":\"a\",\"x\":1,\"y\":2}\n");

    assertThat(run(4, "import", table, file, "--counter=x,y")).contains("repeat the flag");
    run(2, "put", table, "a", "x=1", "--counter=x,y");

    assertThat(run(0, "scan", table)).isEmpty();
  }

  @Test
  void conditionOnACounterComparesNumbersOrIsRefused() {
    run(0, "increment", table, "a", "cents=-120");

    run(2, "increment", table, "a", "cents=1", "--if=cents<1000");
    run(2, "increment", table, "a", "cents=1", "--if=cents>=100", "--counter=cents");
    run(2, "increment", table, "a", "trips=1", "--if=cents>=100");
    run(2, "put", table, "a", "x=1", "--if=cents!=-120");
    run(6, "increment", table, "a", "cents=1", "--if=cents!=-120");

    assertThat(run(0, "increment", table, "a", "cents=1", "--if=cents=-120"))
        .isEqualTo("cents=-119\n");
  }

  @Test
  void epochSecondsAreRefused() {
    assertThat(run(2, "count", table, "--until=1799409600")).contains("1799409600000");
  }

  @Test
  void negativeFloatsAreExportedAsNumbersAndStillImportWithAnApostrophe() throws IOException {
    run(0, "import", table, writeFile(".csv", "key,x,y,z,_rowshard\na,'-1.2E-5,-.5,-1+1,\n"));

    assertThat(run(0, "export", table, "-", "--format=csv", "--plain"))
        .startsWith("key,x,y,z\r\na,-1.2E-5,-.5,'-1+1\r\n");
  }

  @Test
  void importFromAPipeKeepsTheRejectedRecordsOfAnEarlierOne() throws Exception {
    Path pipe = directory.resolve("pipe.csv");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    for (String key : List.of("monday", "tuesday")) {
      Path file = writeFile(".csv", "key,x\n" + key + ",\n");
      Process writer = new ProcessBuilder("cp", file.toString(), pipe.toString()).start();
      run(4, "import", table, pipe);
      assertThat(writer.waitFor()).isZero();
    }

    assertThat(directory.resolve("pipe.csv.rejected.csv")).content().contains("monday");
    assertThat(directory.resolve("pipe.csv.rejected.2.csv")).content().contains("tuesday");
  }

  private Path writeFile(String extension, String text) throws IOException {
    return Files.writeString(directory.resolve(table + extension), text);
  }

  /** Returns the standard output of a success, or else the standard error. */
  private static String run(int expectedExitCode, Object... arguments) {
    CommandResult result =
        CommandResult.runCommand(
            ObjectArrays.concat(arguments, "--bootstrap-servers=" + cluster.getBootstrapServers()));
    assertThat(result.exitCode()).as("%s", result).isEqualTo(expectedExitCode);
    return expectedExitCode == 0 ? result.output() : result.error();
  }
}
