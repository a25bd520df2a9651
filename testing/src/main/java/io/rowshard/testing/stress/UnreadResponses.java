package io.rowshard.testing.stress;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.rowshard.client.Put;
import io.rowshard.client.RowshardClient;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.GetMapRequest;
import io.rowshard.protocol.proto.GetRequest;
import io.rowshard.protocol.proto.RangeRoute;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.NettyRuntime;
import io.rowshard.runtime.Network;
import io.rowshard.testing.process.Waits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * For 30 s, 300 clients each request a row of 1 MiB twice a second, all at the same instant, and
 * read no response. Another client gets a small row of the same range.
 */
final class UnreadResponses {
  private static final String TABLE = "documents";
  private static final String COLUMN = "body";
  private static final byte[] LARGE_KEY = "large".getBytes(UTF_8);
  private static final byte[] SMALL_KEY = "small".getBytes(UTF_8);
  private static final int CLIENT_COUNT = 300;
  private static final int ROUND_COUNT = 60;
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(500);
  private static final Duration SMALL_GET_INTERVAL = Duration.ofMillis(5);

  private UnreadResponses() {}

  static void requestLargeRow(StressRun run) {
    RowshardClient client = run.connectClient();
    run.getAdmin().createTable(TABLE, List.of());
    byte[] largeValue = new byte[1 << 20];
    new SplittableRandom(1).nextBytes(largeValue);
    client.write(new Put(TABLE, LARGE_KEY).add(COLUMN, largeValue)).join();
    client.write(new Put(TABLE, SMALL_KEY).add(COLUMN, SMALL_KEY)).join();
    verifyRow(run, client, LARGE_KEY, largeValue);

    run.measureWithProbe(
        () -> {
          CompletableFuture<Void> requests = StressRun.startThread(() -> sendRequests(run));
          Histogram nanos = new Histogram(2);
          while (!requests.isDone()) {
            long startNanos = System.nanoTime();
            verifyRow(run, client, SMALL_KEY, SMALL_KEY);
            nanos.recordValue(System.nanoTime() - startNanos);
            Waits.sleep(SMALL_GET_INTERVAL);
          }
          requests.join();
          run.addLatencyFigures("small_get_", nanos);
          run.addFigure("refused_reads", run.sumMetric("rowshard.server.read.refusals"));
        });
    verifyRow(run, client, LARGE_KEY, largeValue);
  }

  private static void verifyRow(StressRun run, RowshardClient client, byte[] key, byte[] expected) {
    if (!Arrays.equals(client.get(TABLE, key).orElseThrow().getValue(COLUMN), expected)) {
      run.reportWrongAnswer("row %s has another value", new String(key, UTF_8));
    }
  }

  /** The row is in the memtable for the first half of the rounds, and then in a run. */
  @SuppressWarnings("FutureReturnValueIgnored") // No response is ever read.
  private static void sendRequests(StressRun run) {
    Address owner =
        Address.parse(requireNonNull(run.getAdmin().listRanges(TABLE).get(0).serverAddress()));
    long timeoutNanos = Waits.LIVENESS_TIMEOUT.toNanos();
    try (SendOnlyNetwork sockets = new SendOnlyNetwork();
        NettyRuntime runtime = NettyRuntime.create("stress", NettyRuntime::halt)) {
      EventLoop loop = runtime.getEventLoop();
      GetMapRequest mapRequest = GetMapRequest.newBuilder().addTableNames(TABLE).build();
      RangeRoute route =
          runtime
              .call(
                  () ->
                      new RpcChannel(
                              loop, ClusterNetwork.createForClient(runtime.createNetwork()), owner)
                          .call(Methods.GET_MAP, mapRequest, timeoutNanos))
              .join()
              .getMap()
              .getRoutes(0);
      GetRequest request =
          GetRequest.newBuilder()
              .setRangeId(route.getRangeId())
              .setEpoch(route.getEpoch())
              .setRowKey(ByteString.copyFrom(LARGE_KEY))
              .build();
      Network network = ClusterNetwork.createForClient(sockets);
      List<RpcChannel> channels =
          Stream.generate(() -> new RpcChannel(loop, network, owner)).limit(CLIENT_COUNT).toList();
      for (int round = 0; round < ROUND_COUNT; round++) {
        for (RpcChannel channel : channels) {
          loop.execute(
              () -> {
                channel.call(Methods.GET, request, timeoutNanos);
                if (sockets.takeSendFailure()) {
                  channel.disconnect(); // The next round connects again.
                }
              });
        }
        if (round == ROUND_COUNT / 2) {
          run.getAdmin().flushTable(TABLE);
        }
        Waits.sleep(ROUND_INTERVAL);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
