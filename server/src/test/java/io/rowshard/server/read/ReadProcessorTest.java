package io.rowshard.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.client.ScanPage;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.ScanRequest;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcServer;
import io.rowshard.runtime.Address;
import io.rowshard.server.FakeStore;
import io.rowshard.server.ServerMetrics;
import io.rowshard.server.admission.Admission;
import io.rowshard.server.admission.MemoryBudget;
import io.rowshard.server.range.Range;
import io.rowshard.server.range.RangeTable;
import io.rowshard.server.session.RangeSessions;
import io.rowshard.server.write.FakeLog;
import io.rowshard.server.write.GroupCommitter;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReadProcessorTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess server = simulation.addMachine("server").startProcess();
  private final SimulatedProcess client = simulation.addMachine("client").startProcess();
  private final Address address = server.getMachine().getAddress(7400);
  private final MemoryBudget budget = MemoryBudget.divide(1536L << 20);
  private final FakeLog log = new FakeLog();
  private final FakeStore store = new FakeStore();

  ReadProcessorTest() throws IOException {
    ClusterMap map = new ClusterMap();
    map.apply(
        MapUpdate.newBuilder()
            .setVersion(1)
            .addTables(TableInfo.newBuilder().setMapVersion(1))
            .build());
    Range range = new Range(RangeRecord.getDefaultInstance(), map);
    range.setStore(store);
    range.finishRecovery(new RangeSessions(new byte[0], new RangeSessions.Now(1_000, 1_000)));
    range.enterState(Range.State.OPEN);
    ServerMetrics metrics = new ServerMetrics(new SimpleMeterRegistry());
    ReadProcessor processor =
        new ReadProcessor(
            server,
            new Admission(server, budget, MILLISECONDS.toNanos(4)),
            new RangeTable(),
            new GroupCommitter(
                server,
                server.getNetwork().getAllocator(),
                budget.log(),
                log,
                metrics,
                () -> false,
                () -> {}),
            () -> 0,
            () -> false,
            metrics);
    RpcServer rpc = new RpcServer(server.getNetwork(), 16 << 20);
    rpc.register(
        Methods.SCAN, (request, responder) -> processor.startScan(range, request, responder));
    rpc.listen(address, Limits.MAX_FRAME_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scansWaitForTheMemoryOfTheirBuffers(boolean isPrefetching) {
    store.scanBufferBytes = 5 << 20;
    List<CompletableFuture<Integer>> replies = new ArrayList<>();
    for (int index = 1; index <= 200; index++) {
      ScanRequest request =
          ScanRequest.newBuilder()
              .setRowLimit(3)
              .setByteLimit(64 << 10)
              .setWaitMillis(60_000)
              .setScanId(isPrefetching ? index : 0)
              .build();
      replies.add(
          new RpcChannel(client, client.getNetwork(), address)
              .call(Methods.SCAN, request, SECONDS.toNanos(60))
              .thenApply(ByteBuf::readableBytes));
    }

    for (int round = 0; round < 100; round++) {
      simulation.runFor(Duration.ofMillis(500));
      List<CompletableFuture<ByteBuf>> runningScans =
          store.scans.stream().filter(scan -> !scan.isDone()).toList();
      assertThat(budget.responses().getUsedBytes())
          .isGreaterThanOrEqualTo(runningScans.size() * store.scanBufferBytes)
          .isLessThan(budget.responses().getLimitBytes());
      for (CompletableFuture<ByteBuf> scan : runningScans) {
        ByteBuf page = Unpooled.buffer();
        ScanPage.writeTrailer(page, new byte[] {1});
        scan.complete(page);
      }
      log.completeAll();
    }

    assertThat(replies).allSatisfy(reply -> assertThat(reply).isCompleted());
    assertThat(store.scans.size() > replies.size()).isEqualTo(isPrefetching);
    assertThat(budget.responses().getUsedBytes()).isZero();
  }
}
