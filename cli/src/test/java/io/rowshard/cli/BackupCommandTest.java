package io.rowshard.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import io.rowshard.backup.BackupRepository;
import io.rowshard.client.Increment;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowshardClient;
import io.rowshard.protocol.proto.BackupLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups of a real cluster of four servers under load, which is then replaced by one of three. */
@Timeout(300)
final class BackupCommandTest {
  private static final List<String> TABLES = List.of("billing", "usage");
  private static final int COUNTER_COUNT = 50;
  private static final String SNAPSHOT = "../night 1";

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static Path backup;
  private static SeaweedServer server;
  private static int roundCount;

  @BeforeAll
  static void backUpAndReplaceCluster() throws IOException {
    if (System.getenv(SeaweedServer.PROGRAM_VARIABLE) != null) {
      server = new SeaweedServer(directory.resolve("s3"));
    }
    backup = directory.resolve("backup");
    startCluster("source", 4);
    try (RowshardClient client = RowshardClient.connect(cluster.getBootstrapServers())) {
      TABLES.forEach(table -> runSuccessfully("table", "create", table, "--split", "3"));
      writeRound(client, "", roundCount++);
      CompletableFuture<Void> commands =
          CompletableFuture.runAsync(
              () -> {
                runSuccessfully("snapshot", "create", SNAPSHOT, "billing", "usage");
                runSuccessfully("backup", "create", SNAPSHOT, backup);
              });
      while (!commands.isDone()) {
        writeRound(client, "", roundCount++);
      }
      commands.join();
    }
    cluster.close();
    startCluster("target", 3);
  }

  private static void startCluster(String name, int serverCount) throws IOException {
    cluster =
        TestPorts.buildCluster(
            LocalCluster.builder(directory.resolve(name)).serverCount(serverCount));
    cluster.start();
  }

  @AfterAll
  static void stopProcesses() throws IOException {
    if (server != null) {
      server.close();
    }
    cluster.close();
  }

  @Test
  void replayAfterRestoreLeavesEveryCounterExact() {
    assertThat(CommandResult.runCommand("backup", "verify", SNAPSHOT, backup).output())
        .startsWith("verified billing, usage");
    runSuccessfully("backup", "restore", SNAPSHOT, backup);
    verifyReplay("");
    assertFailure(run("backup", "restore", SNAPSHOT, backup), "table 'billing' already exists");
    assertThat(
            runSuccessfully(
                "backup", "restore", SNAPSHOT, backup, "--table=usage", "--suffix=-one"))
        .startsWith("restored usage-one:");
  }

  @Test
  void damagedFileIsNamedAndNoTableIsCreated() throws IOException {
    List<Path> files;
    try (Stream<Path> paths = Files.walk(backup)) {
      files =
          paths
              .filter(Files::isRegularFile)
              .filter(path -> !path.toString().endsWith(".claim"))
              .sorted()
              .toList();
    }
    Path manifest = files.get(files.size() - 1);
    assertThat(manifest).hasParent(backup.resolve("snapshots"));
    for (Path file : List.of(manifest, files.get(0))) {
      byte[] intact = Files.readAllBytes(file);
      byte[] flipped = intact.clone();
      flipped[flipped.length / 2] ^= 1;
      try {
        for (byte[] content :
            List.of(flipped, Arrays.copyOf(intact, 5), Files.readAllBytes(files.get(1)))) {
          Files.write(file, content);
          assertRefusal(file);
        }
        Files.delete(file);
        assertRefusal(file);
      } finally {
        Files.write(file, intact);
      }
    }
    runSuccessfully("backup", "restore", SNAPSHOT, backup, "--suffix=-damaged");
    verifyReplay("-damaged");
  }

  @Test
  void restoreTimesOutWhileAServerCannotReadAFile(@TempDir Path parent) throws Exception {
    Path copy = parent.resolve("backup");
    String script = "cp -R \"$0\" \"$1\" && set -- \"$1\"/runs/*/* && rm \"$1\" && mkfifo \"$1\"";
    assertThat(
            new ProcessBuilder("sh", "-c", script, backup.toString(), copy.toString())
                .start()
                .waitFor())
        .isZero();

    CommandResult result =
        CompletableFuture.supplyAsync(
                () ->
                    CommandResult.runCommand(
                        "backup",
                        "restore",
                        SNAPSHOT,
                        copy,
                        "--suffix=-stuck",
                        "--timeout=10s",
                        "--bootstrap-servers=" + cluster.getBootstrapServers()))
            .get(100, TimeUnit.SECONDS);

    assertFailure(result, "the backup location has not answered");
    runSuccessfully("backup", "restore", SNAPSHOT, backup, "--suffix=-stuck");
  }

  @ParameterizedTest
  @ValueSource(strings = {"create", "restore"})
  void commandTimesOutWhileItCannotReadTheManifest(String command, @TempDir Path location)
      throws Exception {
    String name = "hung-" + command;
    runSuccessfully("table", "create", name);
    runSuccessfully("snapshot", "create", name, name);
    Path manifest =
        Files.createDirectory(location.resolve("snapshots")).resolve(name + ".manifest");
    assertThat(new ProcessBuilder("mkfifo", manifest.toString()).start().waitFor()).isZero();

    CommandResult result =
        CompletableFuture.supplyAsync(
                () ->
                    CommandResult.runCommand(
                        "backup",
                        command,
                        name,
                        location,
                        "--timeout=10s",
                        "--bootstrap-servers=" + cluster.getBootstrapServers()))
            .get(100, TimeUnit.SECONDS);

    assertFailure(result, "the backup location has not answered");
    runSuccessfully("snapshot", "delete", name);
    runSuccessfully("table", "drop", name, "--yes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"snapshots", "runs"})
  void verifyTimesOutWhileItCannotReadAFile(String subdirectory, @TempDir Path parent)
      throws Exception {
    Path copy = parent.resolve("backup");
    String script =
        "cp -R \"$0\" \"$1\" && find \"$1\"/%s -type f -exec rm {} ';' -exec mkfifo {} ';'"
            .formatted(subdirectory);
    assertThat(
            new ProcessBuilder("sh", "-c", script, backup.toString(), copy.toString())
                .start()
                .waitFor())
        .isZero();

    CommandResult result =
        CompletableFuture.supplyAsync(
                () -> CommandResult.runCommand("backup", "verify", SNAPSHOT, copy, "--timeout=2s"))
            .get(100, TimeUnit.SECONDS);

    assertFailure(result, "the backup location has not answered");
  }

  private static void assertRefusal(Path file) {
    assertFailure(CommandResult.runCommand("backup", "verify", SNAPSHOT, backup), file.toString());
    assertFailure(run("backup", "restore", SNAPSHOT, backup, "--suffix=-damaged"), file.toString());
    assertThat(runSuccessfully("table", "list")).doesNotContain("-damaged");
  }

  @Test
  @EnabledIfEnvironmentVariable(named = SeaweedServer.PROGRAM_VARIABLE, matches = ".+")
  void bucketHoldsBackups() throws IOException {
    runSuccessfully("backup", "restore", SNAPSHOT, backup, "--suffix=-a");
    runSuccessfully("snapshot", "create", "night 2", "billing-a", "usage-a");
    server.createBucket();
    String endpoint = "--s3-endpoint=" + server.endpoint;
    String location = "s3://backups/fleet/";
    assertFailure(run("backup", "restore", "night 2", location, endpoint), "no complete backup");
    runSuccessfully("backup", "create", "night 2", location, endpoint);
    assertThat(runSuccessfully("backup", "create", "night 2", location, endpoint))
        .contains("copied 0 of");

    var part =
        server
            .client
            .listObjectsV2(request -> request.bucket(SeaweedServer.BUCKET).prefix("fleet/runs/"))
            .contents()
            .get(0);
    server.client.deleteObject(request -> request.bucket(SeaweedServer.BUCKET).key(part.key()));
    assertFailure(
        CommandResult.runCommand("backup", "verify", "night 2", location, endpoint),
        "s3://backups/" + part.key());
    assertThat(runSuccessfully("backup", "create", "night 2", location, endpoint, "--json"))
        .contains("\"copied_bytes\":" + (part.size() - BackupRepository.TRAILER_BYTES) + "}");
    runSuccessfully("backup", "restore", "night 2", location, endpoint, "--suffix=-b");
    verifyReplay("-a-b");
    verifyPruning("night 2", "usage-a", location, endpoint);
    assertThat(
            server
                .client
                .listObjectsV2(request -> request.bucket(SeaweedServer.BUCKET).prefix("fleet/"))
                .contents())
        .isEmpty();

    BackupLocation.Bucket.Builder bucket =
        BackupLocation.Bucket.newBuilder()
            .setEndpoint(server.endpoint.toString())
            .setRegion("us-east-1")
            .setName(SeaweedServer.BUCKET)
            .setAccessKeyId("wrong-key")
            .setSecretAccessKey("wrong-secret");
    try (BackupRepository repository =
        BackupRepository.open(BackupLocation.newBuilder().setBucket(bucket).build())) {
      assertThatThrownBy(() -> repository.readManifest("night 2"))
          .hasMessageContaining("HTTP status 403")
          .hasMessageNotContaining("wrong-");
    }
  }

  @Test
  void deleteKeepsTheFilesOfOtherBackups(@TempDir Path location) throws IOException {
    runSuccessfully("backup", "restore", SNAPSHOT, backup, "--suffix=-d");
    runSuccessfully("snapshot", "create", "night/3", "billing-d", "usage-d");
    runSuccessfully("backup", "create", "night/3", location);
    Path foreignFile = Files.writeString(location.resolve("runs/notes.txt"), "kept");

    verifyPruning("night/3", "usage-d", location.toString(), "--s3-region=unused");

    try (Stream<Path> paths = Files.walk(location)) {
      assertThat(paths.filter(Files::isRegularFile)).containsExactly(foreignFile);
    }
    assertFailure(
        CommandResult.runCommand("backup", "list", location.resolve("absent")), "does not exist");
  }

  /** Adds a backup that shares {@code table} with {@code first}, and deletes both in turn. */
  private static void verifyPruning(String first, String table, String location, String option) {
    String second = "only-" + table;
    runSuccessfully("snapshot", "create", second, table);
    runSuccessfully("backup", "create", second, location, option);
    assertThat(CommandResult.runCommand("backup", "list", location, option).output().lines())
        .satisfiesExactly(
            header -> assertThat(header).startsWith("SNAPSHOT"),
            line -> assertThat(line).startsWith(first).contains("complete", "billing-"),
            line -> assertThat(line).startsWith(second).endsWith(" " + table));

    assertThat(CommandResult.runCommand("backup", "delete", first, location, option).output())
        .containsPattern("freed [1-9]");
    assertFailure(
        CommandResult.runCommand("backup", "delete", first, location, option), "has no backup");
    runSuccessfully("backup", "restore", second, location, option, "--suffix=-kept");

    assertThat(CommandResult.runCommand("backup", "delete", second, location, option).exitCode())
        .isZero();
    assertThat(CommandResult.runCommand("backup", "list", location, option, "--json").output())
        .isEqualToIgnoringNewLines("[]");
  }

  @Test
  void locationNeedsAKnownSchemeAndAnEndpoint() {
    assertThat(run("backup", "create", SNAPSHOT, "ftp://host/path").error())
        .contains("must be a directory or s3://");
    assertThat(run("backup", "create", SNAPSHOT, "s3://backups", "--s3-endpoint=").error())
        .contains("needs --s3-endpoint");
  }

  private static void writeRound(RowshardClient client, String suffix, int round) {
    for (String table : TABLES) {
      for (int index = 0; index < COUNTER_COUNT; index++) {
        var unused =
            client.write(
                new Increment(table + suffix, Integer.toString(index).getBytes(UTF_8))
                    .add("count", 1)
                    .idempotencyKey(Ints.toByteArray(round)));
      }
    }
    client.flush();
  }

  private static void verifyReplay(String suffix) {
    try (RowshardClient client = RowshardClient.connect(cluster.getBootstrapServers())) {
      assertThat(readCounters(client, suffix)).allMatch(count -> count >= 1 && count < roundCount);
      for (int round = 0; round < roundCount; round++) {
        writeRound(client, suffix, round);
      }
      assertThat(readCounters(client, suffix)).containsOnly((long) roundCount);
    }
  }

  private static List<Long> readCounters(RowshardClient client, String suffix) {
    List<Long> counts = new ArrayList<>();
    for (String table : TABLES) {
      try (RowScanner rows = client.scan(table + suffix, new byte[0], new byte[0])) {
        rows.forEach(row -> counts.add(row.getLong("count")));
      }
    }
    assertThat(counts).hasSize(TABLES.size() * COUNTER_COUNT);
    return counts;
  }

  private static CommandResult run(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(arguments),
                Stream.of("--bootstrap-servers=" + cluster.getBootstrapServers()))
            .toArray());
  }

  private static String runSuccessfully(Object... arguments) {
    CommandResult result = run(arguments);
    assertThat(result.exitCode()).as(result.error()).isZero();
    return result.output();
  }

  private static void assertFailure(CommandResult result, String message) {
    assertThat(result.exitCode()).isOne();
    assertThat(result.error()).contains(message);
  }
}
