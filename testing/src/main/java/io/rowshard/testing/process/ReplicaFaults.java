package io.rowshard.testing.process;

import static com.google.common.base.Verify.verify;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.ObjectArrays;
import io.rowshard.cli.LocalNode;
import io.rowshard.client.Put;
import io.rowshard.client.RowshardClient;
import io.rowshard.protocol.proto.LossReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Scenarios in which the three servers of an idle cluster lose replicas. An operator acts only on
 * what the command line shows.
 */
final class ReplicaFaults {
  private static final String TABLE = "rows";
  private static final int ROW_COUNT = 100;
  private static final String TEXT_KEY = "appended-row";

  /** The first two times in the table's line of a report. */
  private static final Pattern WINDOW_PATTERN =
      Pattern.compile("\n" + TABLE + " .*? (\\S+Z) +(\\S+Z) ");

  /** A way to lose the later half of the rows that a restarted server cannot notice. */
  enum Damage {
    OLD_COPY,
    FLIPPED_BIT
  }

  private final FaultRun run;
  private final TestCluster cluster;

  /** The owner of the table is the first. */
  private final List<LocalNode> servers;

  private final Map<LocalNode, Path> oldDisks = new HashMap<>();

  /** Saves half of the rows, copies the disks, and saves the other half. */
  ReplicaFaults(FaultRun run) {
    this.run = run;
    cluster = run.getCluster();
    run.getAdmin().createTable(TABLE, List.of());
    String ownerAddress = run.getAdmin().listRanges(TABLE).get(0).serverAddress();
    servers =
        cluster.getServers().stream()
            .sorted(
                Comparator.comparing(server -> !cluster.getAddress(server).equals(ownerAddress)))
            .toList();
    saveRows(cluster, 0, ROW_COUNT / 2);
    servers.forEach(server -> oldDisks.put(server, cluster.copyDisk(server)));
    saveRows(cluster, ROW_COUNT / 2, ROW_COUNT);
  }

  /** Both followers start on empty directories, and later get their intact disks back. */
  void unmountTwoDisks(Damage damage) {
    List<LocalNode> followers = servers.subList(1, 3);
    cluster.kill(servers);
    damageDisk(servers.get(0), damage);
    Map<LocalNode, Path> intactDisks = Maps.toMap(followers, cluster::unmountDisk);
    cluster.start(servers);
    verifyRecoveryWaitsFor(followers);

    cluster.kill(followers);
    intactDisks.forEach(cluster::restoreDisk);
    cluster.start(followers);
    // An old copy lacks any segment that was created after it.
    run.recoverWithoutReplicasOf(servers.get(0));
    verifyRows(ROW_COUNT);
  }

  void pauseTheIntactReplica(Damage damage) {
    List<LocalNode> damaged = servers.subList(0, 2);
    cluster.pause(servers.get(2));
    cluster.kill(damaged);
    damaged.forEach(server -> damageDisk(server, damage));
    cluster.start(damaged);
    verifyRecoveryWaitsFor(servers.subList(2, 3));

    cluster.resume(servers.get(2));
    verifyRows(ROW_COUNT);
  }

  /** No intact replica is left, so the table returns only after the operator accepts the loss. */
  void emptyTwoDisks(Damage damage) {
    List<LocalNode> followers = servers.subList(1, 3);
    run.holdFault(5_000, 5_000); // The committed LSN reaches metadata.
    cluster.kill(servers);
    damageDisk(servers.get(0), damage);
    followers.forEach(cluster::eraseDisk);
    cluster.start(servers);
    verifyRecoveryWaitsFor(followers);

    for (LocalNode follower : followers) {
      runConfirmedCommand("declare-lost", cluster.getAddress(follower));
    }
    run.getAdmin().declareReplicasLost(cluster.getAddress(servers.get(0)));
    Waits.waitUntil(
        "every log is recovered or reported as incomplete", this::areAllIncompleteLogsReported);
    verifyUnavailable();
    runConfirmedCommand("accept-loss");
    verifyRows(ROW_COUNT / 2);
  }

  /** A sealed segment with the base of a later append is deleted from every server. */
  void loseLogSegment() {
    appendText("flushed,");
    run.getAdmin().flushTable(TABLE);
    Instant beforeLoss = Instant.now();
    appendText("lost-suffix,");
    Instant afterLoss = Instant.now();
    Set<Path> lostFiles = findLogFiles("lost-suffix,");
    fillSegment(lostFiles);
    appendText("kept");
    saveRows(cluster, ROW_COUNT, 2 * ROW_COUNT);
    run.holdFault(3_000, 3_000); // The committed LSN reaches metadata.
    cluster.kill(servers);
    lostFiles.forEach(ReplicaFaults::deleteFile);
    cluster.start(servers);
    verifyRecoveryWaitsFor(servers);

    runConfirmedCommand(
        ObjectArrays.concat("declare-lost", cluster.getServerAddresses().toArray(String[]::new)));
    Waits.waitUntil(
        "every log is recovered or reported as incomplete", this::areAllIncompleteLogsReported);
    runConfirmedCommand("accept-loss");
    waitUntilHealthy();
    cluster.kill(cluster.getNodes()); // No cache hides what the recovery has flushed.
    cluster.start(cluster.getNodes());

    verifyRows(2 * ROW_COUNT);
    CommandResult cell = cluster.runCommand("get", TABLE, TEXT_KEY);
    verify(cell.output().contains("flushed,kept"), "the appended cell is wrong: %s", cell);
    CommandResult losses = cluster.runCommand("list-losses");
    verifyWindowCovers(losses.skipTo("accepted at"), afterLoss, beforeLoss);
    verifyRepair();
  }

  /** Follows the manual's steps for a counter. */
  private void verifyRepair() {
    String[] increment = {"increment", TABLE, TEXT_KEY, "count=1", "--idempotency-key=event"};
    CommandResult refused = cluster.runCommand(increment);
    verify(
        refused.exitCode() == 1 && refused.output().contains("finish-repair"),
        "an unknown key without an event time must fail, but gave %s",
        refused);
    CommandResult repair =
        cluster.runCommand(
            "increment",
            TABLE,
            TEXT_KEY,
            "count=1",
            "--idempotency-key=repair",
            "--event-time=" + Instant.now());
    verify(repair.exitCode() == 0, "the increment with an event time failed: %s", repair);
    CommandResult preview = cluster.runCommand("finish-repair", TABLE);
    verify(preview.exitCode() == 2, "finish-repair must ask for --yes, but gave %s", preview);
    cluster.runCommand("finish-repair", "--yes");
    CommandResult accepted = cluster.runCommand(increment);
    verify(accepted.exitCode() == 0, "the increment after finish-repair failed: %s", accepted);
  }

  /** The owner saves rows without a coordinator, and then every replica loses them. */
  void loseWritesThatMetadataLacks() {
    List<LocalNode> followers = servers.subList(1, 3);
    run.holdFault(3_000, 3_000); // The committed LSN reaches metadata.
    Map<LocalNode, Path> disks = Maps.toMap(followers, cluster::copyDisk);
    cluster.kill(cluster.getCoordinators());
    Instant firstWrite = Instant.now();
    for (int index = ROW_COUNT; index < ROW_COUNT + 12; index++) {
      saveRows(cluster, index, index + 1);
      run.holdFault(1_000, 1_000);
    }
    Instant lastWrite = Instant.now();
    cluster.kill(servers);
    cluster.eraseDisk(servers.get(0));
    disks.forEach(cluster::restoreDisk);
    cluster.start(cluster.getNodes());
    verifyRecoveryWaitsFor(servers.subList(0, 1));

    String[] command = {"declare-lost", cluster.getAddress(servers.get(0))};
    verifyWindowCovers(cluster.runCommand(command), firstWrite, lastWrite);
    runConfirmedCommand(command);
    verifyRows(ROW_COUNT);
    verifyWindowCovers(cluster.runCommand("list-losses"), firstWrite, lastWrite);
  }

  /** Each disk is emptied as soon as the status is healthy again. */
  void emptyEachDiskWhenHealthy() {
    for (LocalNode server : Lists.reverse(servers)) {
      restartEmpty(server);
      waitUntilHealthy();
    }
    verifyRows(ROW_COUNT);
  }

  /** The scrub must find the corruption, because nothing reads the log of a running owner. */
  void corruptTwoRunningReplicas() {
    servers.subList(1, 3).forEach(server -> damageDisk(server, Damage.FLIPPED_BIT));
    Waits.waitUntil(
        "the status shows a corrupt replica",
        () -> run.getAdmin().getClusterStatus().getReplicas().getCounts().getCorruptCount() > 0);
    waitUntilHealthy();
    restartEmpty(servers.get(0));
    verifyRows(ROW_COUNT);
  }

  private static void verifyWindowCovers(
      CommandResult report, Instant latestStart, Instant earliestEnd) {
    Matcher window = WINDOW_PATTERN.matcher(report.output());
    verify(
        window.find()
            && Instant.parse(window.group(1)).isBefore(latestStart)
            && Instant.parse(window.group(2)).isAfter(earliestEnd),
        "the window must start before %s and end after %s, but the report is %s",
        latestStart,
        earliestEnd,
        report);
  }

  private void appendText(String suffix) {
    CommandResult result = cluster.runCommand("append", TABLE, TEXT_KEY, "text=" + suffix);
    verify(result.exitCode() == 0, "the append failed: %s", result);
  }

  /** Saves small groups, which cause no flush, until the log has left the given segment. */
  private void fillSegment(Set<Path> files) {
    try (RowshardClient client = RowshardClient.connect(cluster.getBootstrapServers())) {
      for (int index = 1; ; index++) {
        String value = "filler-" + index + ".";
        CompletableFuture<?> unused =
            client.write(
                new Put(TABLE, "filler".getBytes(UTF_8)).add("value", value.getBytes(UTF_8)));
        client.flush();
        if (Integer.bitCount(index) == 1 && Collections.disjoint(findLogFiles(value), files)) {
          return;
        }
      }
    }
  }

  private Set<Path> findLogFiles(String content) {
    return servers.stream()
        .flatMap(server -> cluster.findInLogs(server, content.getBytes(UTF_8)).keySet().stream())
        .collect(Collectors.toSet());
  }

  static void deleteFile(Path file) {
    try {
      Files.delete(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean areAllIncompleteLogsReported() {
    LossReport report = run.getAdmin().findDataLoss();
    return report.getTableNamesList().contains(TABLE)
        && report.getRangeCount() >= run.getAdmin().getClusterStatus().getUnavailableRangeCount();
  }

  private void restartEmpty(LocalNode server) {
    cluster.kill(server);
    cluster.eraseDisk(server);
    cluster.start(server);
  }

  private void damageDisk(LocalNode server, Damage damage) {
    if (damage == Damage.OLD_COPY) {
      cluster.restoreDisk(server, requireNonNull(oldDisks.get(server)));
    } else {
      cluster.corruptLogs(server, createKey(ROW_COUNT / 2));
    }
  }

  private static void saveRows(TestCluster cluster, int startIndex, int endIndex) {
    try (RowshardClient client = RowshardClient.connect(cluster.getBootstrapServers())) {
      for (int index = startIndex; index < endIndex; index++) {
        CompletableFuture<?> unused =
            client.write(new Put(TABLE, createKey(index)).add("value", createKey(index)));
        client.flush(); // A group of one row is not compressed, so its key can be found in the log.
      }
    }
  }

  private static byte[] createKey(int index) {
    return "saved-row-%03d".formatted(index).getBytes(UTF_8);
  }

  /** Verifies that the first {@code expectedCount} rows exist, and that no later one is wrong. */
  private void verifyRows(int expectedCount) {
    CommandResult result = cluster.runCommand("wait-replicated", "--timeout=3min");
    verify(result.exitCode() == 0, "wait-replicated failed: %s", result);
    try (RowshardClient client = RowshardClient.connect(cluster.getBootstrapServers())) {
      for (int index = 0; index < Math.max(ROW_COUNT, expectedCount); index++) {
        byte[] value =
            client.get(TABLE, createKey(index)).map(row -> row.getValue("value")).orElse(null);
        verify(
            Arrays.equals(value, createKey(index)) || (value == null && index >= expectedCount),
            "row %s is wrong, with expectedCount=%s",
            index,
            expectedCount);
      }
    }
    waitUntilHealthy();
  }

  private void verifyRecoveryWaitsFor(List<LocalNode> holders) {
    for (LocalNode holder : holders) {
      String command = "rowshard declare-lost " + cluster.getAddress(holder);
      Waits.waitUntil(
          "the status names " + command,
          () -> cluster.runCommand("status").output().contains(command));
    }
    verifyUnavailable();
  }

  private void verifyUnavailable() {
    CommandResult result = cluster.runCommand("scan", TABLE, "--timeout=3s");
    verify(result.exitCode() == 1, "a scan must fail, but gave %s", result);
  }

  private void waitUntilHealthy() {
    Waits.waitUntil("the status is healthy", () -> cluster.runCommand("status").exitCode() == 0);
  }

  /** Verifies that a command first names the table and is refused, and then confirms it. */
  private void runConfirmedCommand(String... arguments) {
    CommandResult preview = cluster.runCommand(arguments);
    verify(
        preview.exitCode() == 2 && preview.output().contains("\n" + TABLE + " "),
        "the command must list the table and ask for --yes, but gave %s",
        preview);
    CommandResult result = cluster.runCommand(ObjectArrays.concat(arguments, "--yes"));
    verify(result.exitCode() == 0, "the confirmed command failed: %s", result);
  }
}
