package io.rowshard.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class SocketRelayTest {
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private final NettyEventLoop loop =
      new NettyEventLoop("test", cause -> events.add(cause.toString()));
  private final SocketRelay relay = CompletableFuture.supplyAsync(loop::startRelay, loop).join();

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void smallFrameOvertakesOnlyTheLargeFramesOfOtherConnections() throws InterruptedException {
    Connection first = openConnection("first");
    Connection second = openConnection("second");
    loop.execute(
        () -> {
          first.send(Unpooled.wrappedBuffer(new byte[100_000]));
          first.send(Unpooled.wrappedBuffer(new byte[1]));
          first.close();
          second.send(Unpooled.wrappedBuffer(new byte[2]));
        });
    assertEvents(List.of("second 2", "first 100000", "first 1", "first close"));
  }

  @Test
  void slicedBacklogYieldsToTheLoopAfterEachSlice() throws InterruptedException {
    SlicedExecutor executor = new SlicedExecutor(loop);
    Runnable expensiveTask =
        () -> {
          events.add("expensive");
          loop.execute(() -> events.add("other"));
          Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(2 * SlicedExecutor.SLICE_NANOS));
        };
    loop.execute(() -> List.of(expensiveTask, expensiveTask).forEach(executor::execute));
    assertEvents(List.of("expensive", "other", "expensive", "other"));
  }

  @Test
  void backgroundResultOvertakesABacklogOfDeliveries() throws InterruptedException {
    AtomicBoolean hasResult = new AtomicBoolean();
    Runnable submission =
        () -> loop.observe(loop.submit(EventLoop.Pool.READ, () -> true), hasResult::set);
    Runnable delivery =
        () -> {
          if (!hasResult.get()) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(IoLoop.POLL_INTERVAL_NANOS));
          }
        };
    List<Runnable> batch =
        new ArrayList<>(List.of(submission, () -> loop.execute(() -> events.add("later task"))));
    batch.addAll(Collections.nCopies(10_000, delivery));
    batch.add(() -> events.add("last delivery with hasResult=" + hasResult));

    loop.executeAll(batch);

    assertEvents(List.of("last delivery with hasResult=true", "later task"));
  }

  private void assertEvents(List<String> expectedEvents) throws InterruptedException {
    for (String expected : expectedEvents) {
      assertThat(events.take()).isEqualTo(expected);
    }
  }

  private Connection openConnection(String name) {
    CompletableFuture<Connection> accepted = new CompletableFuture<>();
    relay
        .getLoop()
        .execute(
            () ->
                relay.relayConnection(
                    new RecordingSocket(name),
                    frame -> 0,
                    connection -> {
                      accepted.complete(connection);
                      return new RecordingHandler();
                    }));
    return accepted.join();
  }

  private final class RecordingSocket implements Connection {
    private final String name;

    RecordingSocket(String name) {
      this.name = name;
    }

    @Override
    public void send(ByteBuf frame) {
      events.add(name + " " + frame.readableBytes());
    }

    @Override
    public long getPendingBytes() {
      return 0;
    }

    @Override
    public String getPeerHost() {
      return "peer";
    }

    @Override
    public PeerIdentity getPeerIdentity() {
      return PeerIdentity.UNAUTHENTICATED;
    }

    @Override
    public void close() {
      events.add(name + " close");
    }
  }
}
