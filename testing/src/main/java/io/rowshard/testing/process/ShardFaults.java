package io.rowshard.testing.process;

import static com.google.common.base.Verify.verify;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import io.rowshard.cli.LocalNode;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.OverflowPolicy;
import io.rowshard.client.Put;
import io.rowshard.client.RowshardClient;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A scenario in which an idle cluster grows to three racks of four servers, codes its runs, and
 * loses three shards of each, and then a rack. Every read follows a restart, so no cache serves it.
 */
final class ShardFaults {
  private static final String TABLE = "rows";
  private static final int RACK_COUNT = 3;
  private static final int SERVER_COUNT = 12;
  private static final int ROW_COUNT = 4_000;
  private static final int VALUE_BYTES = 10_000;
  private static final int FILE_ID_DIGITS = 16;

  /** Runs above an eighth of the maximum are coded. */
  private static final String TUNING =
      "--tuning=storage.maxFileBytes=8MiB garbageScanIntervalNanos=5s";

  /** The defaults, in place of an even seed's sizes, with which no run is large enough to code. */
  private static final String SPLIT_SIZE = "--split-size=4GiB";

  private static final String MAX_LOG_SIZE = "--max-log-size=256MiB";

  private final FaultRun run;
  private final TestCluster cluster;

  ShardFaults(FaultRun run) {
    this.run = run;
    this.cluster = run.getCluster();
  }

  void loseShardsAndRack() {
    List<LocalNode> firstServers = cluster.getServers();
    firstServers.forEach(server -> cluster.setFlags(server, List.of(SPLIT_SIZE, MAX_LOG_SIZE)));
    restartServers(firstServers, () -> {});
    saveRows();
    growCluster();
    waitUntilCoded();

    List<LocalNode> servers = cluster.getServers();
    restartServers(servers, () -> deleteShards(servers.subList(0, RACK_COUNT)));
    verifyRows();
    waitUntilCoded();

    List<LocalNode> rack = List.of(servers.get(1), servers.get(4), servers.get(7), servers.get(10));
    List<LocalNode> survivors = servers.stream().filter(each -> !rack.contains(each)).toList();
    cluster.kill(rack);
    rack.forEach(cluster::eraseDisk);
    verifyRows();
    run.getAdmin()
        .declareReplicasLost(rack.stream().map(cluster::getAddress).toArray(String[]::new));
    waitUntilReplicated();
    verify(run.getAdmin().findDataLoss().getRangeCount() == 0, "a lost rack has lost data");
    restartServers(survivors, () -> {});
    verifyRows();

    cluster.start(rack);
    waitUntilCoded();
    restartServers(servers, () -> {});
    verifyRows();
  }

  private void growCluster() {
    List<LocalNode> firstServers = cluster.getServers();
    firstServers.forEach(
        server -> cluster.setFlags(server, listFlags(firstServers.indexOf(server))));
    restartServers(firstServers, () -> {});
    List<LocalNode> newServers = new ArrayList<>();
    for (int index = firstServers.size(); index < SERVER_COUNT; index++) {
      LocalNode server = cluster.defineServer();
      cluster.setFlags(server, listFlags(index));
      newServers.add(server);
    }
    cluster.start(newServers);
  }

  private static List<String> listFlags(int serverIndex) {
    return List.of("--rack=rack-" + serverIndex % RACK_COUNT, TUNING, SPLIT_SIZE, MAX_LOG_SIZE);
  }

  private void restartServers(List<LocalNode> servers, Runnable whileDown) {
    waitUntilReplicated();
    cluster.kill(servers);
    whileDown.run();
    cluster.start(servers);
  }

  private void waitUntilReplicated() {
    run.getAdmin().waitUntilReplicated();
  }

  /** The values are random, so they do not compress. The load's own runs add a few megabytes. */
  private void waitUntilCoded() {
    waitUntilReplicated();
    Waits.waitUntil(
        "the runs take less than 1.75 times the values' size",
        () ->
            listRunFiles(cluster.getServers()).stream()
                    .map(Path::toFile)
                    .mapToLong(File::length)
                    .sum()
                < 1.75 * ROW_COUNT * VALUE_BYTES);
  }

  private void deleteShards(List<LocalNode> servers) {
    List<Path> shards = listShards(servers);
    verify(!shards.isEmpty(), "%s hold no shard", servers);
    shards.forEach(ReplicaFaults::deleteFile);
  }

  /** A shard is a run file whose ID no other server has. */
  private List<Path> listShards(List<LocalNode> servers) {
    ImmutableListMultimap<String, Path> filesById =
        Multimaps.index(listRunFiles(cluster.getServers()), ShardFaults::getFileId);
    return listRunFiles(servers).stream()
        .filter(file -> filesById.get(getFileId(file)).size() == 1)
        .toList();
  }

  private static String getFileId(Path file) {
    return file.toFile().getName().substring(0, FILE_ID_DIGITS);
  }

  private static List<Path> listRunFiles(List<LocalNode> servers) {
    List<Path> files = new ArrayList<>();
    for (LocalNode server : servers) {
      try (Stream<Path> entries = Files.list(server.getDataDirectory())) {
        entries.filter(file -> file.toString().endsWith(".run")).forEach(files::add);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return files;
  }

  private void saveRows() {
    run.getAdmin()
        .createTable(TABLE, List.of(createKey(1_000), createKey(2_000), createKey(3_000)));
    try (RowshardClient client =
        RowshardClient.connect(
            ClientConfig.builder()
                .bootstrapServers(cluster.getBootstrapServers())
                .overflowPolicy(OverflowPolicy.BLOCK)
                .build())) {
      for (int index = 0; index < ROW_COUNT; index++) {
        CompletableFuture<?> unused =
            client.write(new Put(TABLE, createKey(index)).add("value", createValue(index)));
      }
      client.flush();
    }
    run.getAdmin().flushTable(TABLE);
  }

  private void verifyRows() {
    try (RowshardClient client = RowshardClient.connect(cluster.getBootstrapServers())) {
      for (int index = 0; index < ROW_COUNT; index++) {
        byte[] value =
            client.get(TABLE, createKey(index)).map(row -> row.getValue("value")).orElse(null);
        verify(Arrays.equals(value, createValue(index)), "row %s is wrong or absent", index);
      }
    }
  }

  private static byte[] createKey(int index) {
    return "row-%04d".formatted(index).getBytes(UTF_8);
  }

  private static byte[] createValue(int index) {
    byte[] value = new byte[VALUE_BYTES];
    new Random(index).nextBytes(value);
    return value;
  }
}
