package io.rowshard.segment;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.proto.LogManifest;
import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.proto.SegmentInfo;
import io.rowshard.protocol.rpc.RpcServer;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.FileDisk;
import io.rowshard.runtime.NettyRuntime;
import io.rowshard.runtime.Network;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A segment store on real sockets and a real disk, whose log has metadata in memory. */
final class BenchmarkServer implements ReplicatedLog.Listener {
  static final int RANGE_COUNT = 200;
  private static final int RECORD_BYTES = 1000;

  final int serverId;
  final NettyRuntime runtime;
  final EventLoop loop;
  final MeterRegistry registry = new SimpleMeterRegistry();
  final SegmentService service;
  volatile LogManifest manifest = LogManifest.getDefaultInstance();
  ReplicatedLog log;

  private final Network network;
  private final Consumer<SegmentInfo> onReleased;

  BenchmarkServer(int serverId, MapUpdate servers, Path directory, Consumer<SegmentInfo> onReleased)
      throws IOException {
    this.serverId = serverId;
    this.runtime = NettyRuntime.create("server" + serverId, NettyRuntime::halt);
    this.loop = runtime.getEventLoop();
    this.network = runtime.createNetwork();
    this.onReleased = onReleased;
    ClusterMap map = new ClusterMap();
    map.apply(servers);
    FileDisk disk = FileDisk.open(directory.resolve("server-" + serverId));
    this.service =
        runtime.call(
            () -> {
              RpcServer rpc = new RpcServer(network, 128 << 20);
              Address address = Address.parse(map.getServer(serverId).getPeerAddress());
              rpc.listen(address, Network.MAX_FRAME_BYTES);
              return Segments.start(
                  SegmentConfig.defaults(),
                  loop,
                  network,
                  disk,
                  rpc,
                  map,
                  serverId,
                  ClusterVersion.LATEST,
                  registry);
            });
  }

  /** Returns about {@code byteCount} bytes of records, whose range IDs start at {@code first}. */
  static ByteBuf createRecords(int byteCount, int first) {
    ByteBuf records = Unpooled.directBuffer(byteCount);
    for (int i = first; records.readableBytes() + RECORD_BYTES <= byteCount; i++) {
      int offset = LogRecords.begin(records, i % RANGE_COUNT, 1);
      records.writeBytes(TestLog.createBody(i, RECORD_BYTES - LogRecords.HEADER_BYTES));
      LogRecords.end(records, offset);
    }
    return records;
  }

  void openLog() throws IOException {
    log = runtime.call(() -> service.openWriter(serverId, serverId, this).getLog());
  }

  /** Appends a copy of {@code records}. Must be called on the loop. */
  long append(ByteBuf records, Runnable onCommit) {
    int byteCount = records.readableBytes();
    return log.append(
        network.getAllocator().ioBuffer(byteCount).writeBytes(records, 0, byteCount), onCommit);
  }

  @Override
  public CompletableFuture<Void> registerManifest(LogManifest newManifest, boolean urgent) {
    List<Long> keptIds =
        newManifest.getSegmentsList().stream().map(SegmentInfo::getFileId).toList();
    manifest.getSegmentsList().stream()
        .filter(segment -> !keptIds.contains(segment.getFileId()))
        .forEach(onReleased);
    manifest = newManifest;
    CompletableFuture<Void> registration = new CompletableFuture<>();
    loop.schedule(MILLISECONDS.toNanos(urgent ? 5 : 500), () -> registration.complete(null));
    return registration;
  }

  @Override
  public void onFenced() {}
}
