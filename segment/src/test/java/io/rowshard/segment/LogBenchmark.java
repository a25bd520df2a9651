package io.rowshard.segment;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.proto.LogInfo;
import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.proto.SegmentInfo;
import io.rowshard.protocol.proto.SegmentReplica;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.segment.FencedLog.ReplayFilter;
import io.rowshard.segment.format.GroupFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Measures the log alone, with all servers in one process. The first argument is the scenario:
 *
 * <ul>
 *   <li>{@code steady}: every server appends at a fixed rate;
 *   <li>{@code pause}: the same, while the last server stops for 2 s in every 12 s;
 *   <li>{@code synchronous}: one server appends one group at a time;
 *   <li>{@code recovery}: all other servers recover 256 MiB of one server's log.
 * </ul>
 *
 * <p>The system properties are {@code directory}, {@code basePort}, {@code serverCount}, {@code
 * groupBytes}, {@code groupsPerSecond}, {@code warmUpSeconds} and {@code seconds}.
 */
public final class LogBenchmark {
  private static final long RETAINED_BYTES = 32 << 20;

  private final int groupBytes = Integer.getInteger("groupBytes", 67_000);
  private final ByteBuf records = BenchmarkServer.createRecords(groupBytes, 0);
  private final List<BenchmarkServer> servers = new ArrayList<>();

  private final Recorder latencyNanos = new Recorder(2);

  private LogBenchmark(Path directory) throws IOException {
    MapUpdate.Builder map = MapUpdate.newBuilder();
    for (int serverId = 1; serverId <= Integer.getInteger("serverCount", 6); serverId++) {
      map.addServers(
          ServerInfo.newBuilder()
              .setServerId(serverId)
              .setPeerAddress("127.0.0.1:" + (Integer.getInteger("basePort", 7400) + serverId))
              .setMachine("machine" + serverId)
              .setIncarnation(serverId)
              .setLive(true)
              .setMapVersion(serverId));
    }
    for (ServerInfo server : map.getServersList()) {
      servers.add(
          new BenchmarkServer(server.getServerId(), map.build(), directory, this::deleteSegment));
    }
  }

  public static void main(String[] arguments) throws IOException {
    Path directory =
        Files.createTempDirectory(Path.of(System.getProperty("directory", ".")), "log-benchmark");
    LogBenchmark benchmark = new LogBenchmark(directory);
    try {
      switch (arguments[0]) {
        case "steady" -> benchmark.runAtFixedRate(false);
        case "pause" -> benchmark.runAtFixedRate(true);
        case "synchronous" -> benchmark.runSynchronously();
        case "recovery" -> benchmark.runRecovery();
        default -> throw new IllegalArgumentException("unknown scenario " + arguments[0]);
      }
    } finally {
      benchmark.servers.forEach(server -> server.runtime.close());
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private void runAtFixedRate(boolean withPauses) throws IOException {
    long intervalNanos = SECONDS.toNanos(1) / Integer.getInteger("groupsPerSecond", 100);
    List<BenchmarkServer> owners = servers.subList(0, servers.size() - (withPauses ? 1 : 0));
    for (BenchmarkServer owner : owners) {
      owner.openLog();
      long startNanos =
          owner.loop.getMonotonicNanos() + intervalNanos * owner.serverId / owners.size();
      owner.loop.execute(() -> appendPeriodically(owner, startNanos, intervalNanos));
    }
    measure(withPauses ? () -> pausePeriodically(servers.get(servers.size() - 1)) : () -> {});
  }

  private void appendPeriodically(BenchmarkServer owner, long dueNanos, long intervalNanos) {
    owner.loop.schedule(
        dueNanos - owner.loop.getMonotonicNanos(),
        () -> {
          appendGroup(owner, () -> {});
          appendPeriodically(owner, dueNanos + intervalNanos, intervalNanos);
        });
  }

  private static void pausePeriodically(BenchmarkServer server) {
    server.loop.execute(
        () -> {
          sleepUninterruptibly(Duration.ofSeconds(2));
          server.loop.schedule(SECONDS.toNanos(10), () -> pausePeriodically(server));
        });
  }

  private void runSynchronously() throws IOException {
    BenchmarkServer owner = servers.get(0);
    owner.openLog();
    owner.loop.execute(() -> appendSynchronously(owner));
    measure(() -> {});
  }

  private void appendSynchronously(BenchmarkServer owner) {
    appendGroup(owner, () -> appendSynchronously(owner));
  }

  private void appendGroup(BenchmarkServer owner, Runnable onCommit) {
    long startNanos = System.nanoTime();
    long lsn =
        owner.append(
            records,
            () -> {
              latencyNanos.recordValue(System.nanoTime() - startNanos);
              onCommit.run();
            });
    if (lsn % 16 == 0) {
      owner.log.release(lsn - RETAINED_BYTES / GroupFormat.getFrameBytes(groupBytes));
    }
  }

  private void measure(Runnable onStart) {
    sleepUninterruptibly(Duration.ofSeconds(Integer.getInteger("warmUpSeconds", 30)));
    latencyNanos.reset();
    Duration startCpu = getCpuTime();
    double startBytes = getCounter("log.bytes");
    double startSwitchCount = getCounter("log.switches.late");
    onStart.run();
    sleepUninterruptibly(Duration.ofSeconds(Integer.getInteger("seconds", 20)));
    Histogram latency = latencyNanos.getIntervalHistogram();
    System.out.printf(
        "groups=%d cpu_us_per_group=%.0f disk_bytes_per_byte=%.2f switches=%.0f"
            + " p50_ms=%.2f p99_ms=%.2f p99.9_ms=%.2f max_ms=%.1f%n",
        latency.getTotalCount(),
        getCpuTime().minus(startCpu).toNanos() / 1e3 / latency.getTotalCount(),
        (getCounter("log.bytes") - startBytes) / groupBytes / latency.getTotalCount(),
        getCounter("log.switches.late") - startSwitchCount,
        latency.getValueAtPercentile(50) / 1e6,
        latency.getValueAtPercentile(99) / 1e6,
        latency.getValueAtPercentile(99.9) / 1e6,
        latency.getMaxValue() / 1e6);
  }

  private void runRecovery() throws IOException {
    BenchmarkServer owner = servers.get(0);
    owner.openLog();
    long writtenBytes = 0;
    for (int i = 0; writtenBytes < 256 << 20; i += 67) {
      ByteBuf group = BenchmarkServer.createRecords(groupBytes, i);
      CompletableFuture<Void> commit = new CompletableFuture<>();
      owner.loop.execute(() -> owner.append(group, () -> commit.complete(null)));
      commit.join();
      writtenBytes += group.readableBytes();
      group.release();
    }
    sleepUninterruptibly(Duration.ofSeconds(3));
    owner.runtime.close();
    LogInfo log =
        LogInfo.newBuilder().setServerId(1).setClosed(true).setManifest(owner.manifest).build();
    // The first round runs code that the JIT compiler has not seen, as a real recovery does.
    for (int round = 0; round < 3; round++) {
      long startNanos = System.nanoTime();
      Duration startCpu = getCpuTime();
      List<CompletableFuture<Long>> shares =
          servers.stream().skip(1).map(server -> recoverShare(server, log)).toList();
      long recoveredBytes = shares.stream().mapToLong(CompletableFuture::join).sum();
      checkState(recoveredBytes == writtenBytes, "recoveredBytes=%s", recoveredBytes);
      System.out.printf(
          "recovery_ms=%.0f cpu_ms=%d segment_loads=%.0f%n",
          (System.nanoTime() - startNanos) / 1e6,
          getCpuTime().minus(startCpu).toMillis(),
          getCounter("recovery.loads"));
      sleepUninterruptibly(Duration.ofSeconds(4)); // The holders' caches expire.
    }
  }

  private CompletableFuture<Long> recoverShare(BenchmarkServer server, LogInfo log) {
    List<ReplayFilter> filters =
        IntStream.range(0, BenchmarkServer.RANGE_COUNT)
            .filter(rangeId -> rangeId % (servers.size() - 1) == server.serverId - 2)
            .mapToObj(rangeId -> new ReplayFilter(rangeId, 1, 0))
            .toList();
    return CompletableFuture.completedFuture(log)
        .thenComposeAsync(
            closedLog ->
                server
                    .service
                    .openLog(closedLog, 0)
                    .thenCompose(fenced -> fenced.readRecords(filters, byteCount -> true)),
            server.loop)
        .thenApply(
            ranges ->
                ranges.stream()
                    .flatMap(records -> records.listAll().stream())
                    .mapToLong(ByteBuf::readableBytes)
                    .sum());
  }

  private void deleteSegment(SegmentInfo segment) {
    for (SegmentReplica replica : segment.getReplicasList()) {
      BenchmarkServer holder = servers.get(replica.getServerId() - 1);
      holder.loop.execute(() -> holder.service.deleteFile(segment.getFileId()));
    }
  }

  private double getCounter(String name) {
    return servers.stream()
        .mapToDouble(server -> server.registry.get("rowshard.segment." + name).counter().count())
        .sum();
  }

  private static Duration getCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
