package io.rowshard.cli;

import static io.rowshard.cli.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.rowshard.client.Put;
import io.rowshard.client.RowWriter;
import io.rowshard.client.RowshardClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests {@code export} with {@code --since}, {@code --until} and {@code --part}. */
@Timeout(300)
final class PartialExportTest {
  private static final int ROW_COUNT = 1000;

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

  /** The cell {@code v} of each row has the row's index as its timestamp. */
  @BeforeEach
  void createTable() {
    List<byte[]> splitKeys = new ArrayList<>();
    IntStream.range(1, 10).forEach(index -> splitKeys.add(createKey(100 * index)));
    splitKeys.add(new byte[] {(byte) 0xff});
    client.admin().createTable(table, splitKeys);
    try (RowWriter writer = client.createWriter()) {
      for (int index = 0; index < ROW_COUNT; index++) {
        byte[] value = {'x'};
        var unused =
            writer.write(new Put(table, createKey(index)).add("v", index, value).add("new", value));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partsAreDisjointAndCompleteThroughSplits(boolean hasRangesFile) throws IOException {
    List<String> flags = new ArrayList<>(List.of("--since=50", "--until=990", "--end=k950"));
    if (hasRangesFile) {
      flags.add("--ranges=" + writeRangesFile());
    }
    List<String> lines = new ArrayList<>();
    for (int part = 1; part <= 3; part++) {
      List<String> partLines =
          exportLines(ObjectArrays.concat("--part=" + part + "/3", flags.toArray()));
      assertThat(partLines).isSorted().hasSizeBetween(250, 350);
      lines.addAll(partLines);
      client.admin().splitRange(table, createKey(100 * part + 33));
    }

    assertThat(lines).containsExactlyInAnyOrderElementsOf(formatLines(50, 950));
  }

  @Test
  void timeIntervalExcludesItsEndAndOtherCells() {
    assertThat(exportLines("--since=1970-01-01T00:00:00.098Z", "--until=103"))
        .isEqualTo(formatLines(98, 103));
    assertThat(
            runOnCluster(0, "export", table, "-", "--format=csv", "--plain", "--until=1").output())
        .isEqualTo("key,v\r\nk000,x\r\n");
  }

  @Test
  void limitCountsTheRowsOfAllRanges() {
    assertThat(exportLines("--until=1000", "--limit=150")).isEqualTo(formatLines(0, 150));
  }

  @Test
  void partWithoutARangeIsACompleteEmptyExport() throws IOException {
    Path file = directory.resolve(table + ".jsonl");

    runOnCluster(
        0, "export", table, file, "--prefix=k1", "--part=3/3", "--ranges=" + writeRangesFile());

    assertThat(runOnCluster(0, "import", table, file).output()).contains("imported 0 rows");
  }

  @ParameterizedTest
  @CsvSource({
    "--part=0/3, --plain, 1 <= I <= N",
    "--part=4/3, --plain, 1 <= I <= N",
    "--part=3, --plain, the form I/N",
    "--part=1/99999999999, --plain, the form I/N",
    "--part=1/3, --limit=5, excludes --limit",
    "--ranges=pom.xml, --plain, needs --part",
    "--ranges=pom.xml, --part=1/3, is not the output of",
    "--since=2, --until=1, must not be after"
  })
  void invalidFlagsLeaveNoFile(String flag, String otherFlag, String expectedMessage) {
    Path file = directory.resolve(table + ".jsonl");

    assertThat(runOnCluster(2, "export", table, file, flag, otherFlag).error())
        .contains(expectedMessage);
    assertThat(file).doesNotExist();
  }

  private Path writeRangesFile() throws IOException {
    return Files.writeString(
        directory.resolve(table + "-ranges.json"),
        runOnCluster(0, "range", "list", table, "--json").output());
  }

  private List<String> exportLines(Object... flags) {
    Object[] command = {"export", table, "-", "--format=jsonl", "--plain"};
    return runOnCluster(0, ObjectArrays.concat(command, flags, Object.class))
        .output()
        .lines()
        .toList();
  }

  private static List<String> formatLines(int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex)
        .mapToObj("{\"key\":\"k%03d\",\"v\":\"x\"}"::formatted)
        .toList();
  }

  private static byte[] createKey(int index) {
    return "k%03d".formatted(index).getBytes(UTF_8);
  }

  private static CommandResult runOnCluster(int expectedExitCode, Object... arguments) {
    CommandResult result =
        runCommand(
            ObjectArrays.concat(arguments, "--bootstrap-servers=" + cluster.getBootstrapServers()));
    assertThat(result.exitCode()).as(result.error()).isEqualTo(expectedExitCode);
    return result;
  }
}
