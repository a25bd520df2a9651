package io.rowshard.client;

import static io.rowshard.client.ClientSimulation.createPut;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.rowshard.client.internal.CallbackDispatcher;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.client.internal.SupervisedLoop;
import io.rowshard.client.internal.SupervisedNetwork;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.Connection;
import io.rowshard.runtime.Network;
import io.rowshard.simulator.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Requests and responses whose transfer takes longer than the request timeout. */
class SlowLinkTest {
  private static final int BYTES_PER_SECOND = 50_000;

  /** Takes 20 s, two thirds of the delivery timeout. */
  private static final String LARGE_VALUE = "x".repeat(20 * BYTES_PER_SECOND);

  private final ClientSimulation test = new ClientSimulation(1);
  private final SimulatedProcess process = test.simulation.addMachine("remote").startProcess();
  private final RecordingNetwork network = new RecordingNetwork();
  private final SupervisedLoop loop = new SupervisedLoop(process);
  private final ClientCore client =
      new ClientCore(
          test.configure().build(),
          ClientTuning.defaults(),
          loop,
          new SupervisedNetwork(loop, network),
          new CallbackDispatcher(process, process));

  @Test
  void pageThatIsStillArrivingIsNotRequestedAgain() {
    test.await(client.write(createPut("a", LARGE_VALUE)));
    test.getProcess(0).getMachine().setSendDelay(ofSeconds(20));

    var page = client.scanPage("t", new byte[0], new byte[0], 10);
    reportProgressUntilDone(page, Connection.Handler::onPartialFrame);

    assertThat(test.await(page).rows()).hasSize(1);
    assertThat(client.getMetrics().getReadRequestCount()).isOne();
  }

  @Test
  void requestThatTheServerIsStillReadingIsNotRepeated() {
    test.warmUp(client);
    limitUplink();

    var write = client.write(createPut("a", LARGE_VALUE));
    reportProgressUntilDone(write, SlowLinkTest::deliverKeepAlive);

    assertThat(write).isCompleted();
    assertThat(client.getMetrics().getSentRowCount()).isOne();
  }

  @Test
  void firstRowOfABacklogThatExceedsTheDeliveryTimeoutIsSaved() {
    test.warmUp(client);
    limitUplink();

    var writes =
        IntStream.range(0, 60)
            .mapToObj(i -> client.write(createPut("a" + i, "x".repeat(BYTES_PER_SECOND))))
            .toList();
    reportProgressUntilDone(writes.get(0), SlowLinkTest::deliverKeepAlive);

    assertThat(test.await(writes.get(0)).isApplied()).isTrue();
  }

  @Test
  void pagesGrowOnlyWhileTheyFitTheDeliveryTimeout() {
    PageSizer sizer = new PageSizer(ofSeconds(30));

    for (int i = 0; i < 20; i++) {
      sizer.recordPage(
          sizer.getPageBytes(), SECONDS.toNanos(sizer.getPageBytes()) / BYTES_PER_SECOND);
    }

    assertThat(sizer.getPageBytes() / BYTES_PER_SECOND).isBetween(7, 15);
  }

  @Test
  void smallPagesDoNotRaiseTheLimit() {
    PageSizer sizer = new PageSizer(ofSeconds(30));
    int firstPageBytes = sizer.getPageBytes();

    sizer.recordPage(0, 1);
    sizer.recordPage(firstPageBytes / 4, 1);

    assertThat(sizer.getPageBytes()).isEqualTo(firstPageBytes);
  }

  @Test
  void pagesShrinkAfterASlowPageAndAfterATimeout() {
    PageSizer sizer = new PageSizer(ofSeconds(30));
    for (int i = 0; i < 20; i++) {
      sizer.recordPage(Math.min(sizer.getPageBytes(), 4 << 20), 1);
    }

    sizer.recordPage(4 << 20, SECONDS.toNanos(20));
    assertThat(sizer.getPageBytes()).isEqualTo(2 << 20);

    sizer.recordPage(0, SECONDS.toNanos(30));
    assertThat(sizer.getPageBytes()).isLessThan(BYTES_PER_SECOND);
  }

  /** The simulator delivers only whole frames, so this adds the events of a real transfer. */
  private void reportProgressUntilDone(
      CompletableFuture<?> future, Consumer<Connection.Handler> progressEvent) {
    while (!future.isDone()) {
      assertThat(network.handlers).as("connections").hasSize(1);
      progressEvent.accept(network.handlers.get(0));
      test.simulation.runFor(ofMillis(100));
    }
  }

  private void limitUplink() {
    test.getProcess(0)
        .getMachine()
        .setReceiveCost(ofSeconds(0), ofSeconds(1).dividedBy(BYTES_PER_SECOND));
  }

  private static void deliverKeepAlive(Connection.Handler handler) {
    handler.onFrame(Unpooled.wrappedBuffer(new byte[] {Connection.KEEP_ALIVE_VERSION}));
  }

  private final class RecordingNetwork implements Network {
    final List<Connection.Handler> handlers = new ArrayList<>();

    @Override
    public Connection connect(Address address, Connection.Handler handler) {
      handlers.add(handler);
      return process.getNetwork().connect(address, handler);
    }

    @Override
    public Listener listen(
        Address address, int maxFrameBytes, Function<Connection, Connection.Handler> acceptor) {
      throw new UnsupportedOperationException("a client accepts no connections");
    }

    @Override
    public ByteBufAllocator getAllocator() {
      return process.getNetwork().getAllocator();
    }
  }
}
