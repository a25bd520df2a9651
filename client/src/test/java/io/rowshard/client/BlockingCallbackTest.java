package io.rowshard.client;

import static io.rowshard.client.ClientSimulation.createIncrement;
import static io.rowshard.client.ClientSimulation.encode;
import static io.rowshard.client.RowWriterTest.listFailedMutations;
import static java.time.Duration.ofMillis;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.common.util.concurrent.Uninterruptibles;
import io.rowshard.runtime.NettyRuntime;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Callbacks and failure listeners that block, on real threads. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BlockingCallbackTest {
  /** Exceeds the limit of 256 callback threads. */
  private static final int CALLBACK_COUNT = 300;

  private static final int SHORT_CALLBACK_COUNT = 1_000;

  private final NettyRuntime runtime = NettyRuntime.create("fake-server", NettyRuntime::halt);
  private final CompletableFuture<Void> release = new CompletableFuture<>();
  private ClientConfig.Builder config;

  @BeforeEach
  void startServer() throws IOException {
    String serverAddress = new FakeCluster().startOnLoopback(runtime);
    config = ClientConfig.builder().bootstrapServers(serverAddress).linger(ofMillis(1));
  }

  @AfterEach
  void stopServer() {
    release.complete(null);
    runtime.close();
  }

  @Test
  void moreCallbacksThanThreadsMayWaitForWritesAndReads() throws Exception {
    RowshardClient client = RowshardClient.connect(config.build());

    writeWithCallbacks(
            client,
            CALLBACK_COUNT,
            () -> {
              client.write(createIncrement("b")).join();
              Blocking.await(client.write(createIncrement("b")).thenApply(result -> 1).copy());
              client.getAsync("t", encode("b")).join();
            })
        .get(60, SECONDS);

    assertThat(client.get("t", encode("b")).orElseThrow().getLong("n"))
        .isEqualTo(2 * CALLBACK_COUNT);
    client.close();
  }

  @Test
  void lastCallbackThreadCannotWaitForAnAsynchronousFlush() {
    RowshardClient client = RowshardClient.connect(config.build());

    var callbacks = writeWithCallbacks(client, CALLBACK_COUNT, () -> client.flushAsync().join());

    assertThatThrownBy(() -> callbacks.get(60, SECONDS))
        .hasMessageContaining("all 256 callback threads");
    client.close();
  }

  @Test
  void moreCallbacksThanThreadsMayWaitForCombinedFutures() throws Exception {
    awaitIndirectlyInCallbacks(client -> client.write(createIncrement("b")));
  }

  @Test
  @ExpectedToFail(
      value = "A flush follows the earlier outcomes, which no thread is left to deliver",
      withExceptions = TimeoutException.class)
  void moreCallbacksThanThreadsMayWaitForCombinedFlushes() throws Exception {
    awaitIndirectlyInCallbacks(RowshardClient::flushAsync);
  }

  @Test
  void blockedListenersDelayNoOutcome() throws Exception {
    AtomicInteger notifiedCount = new AtomicInteger();
    config.failureListener(
        failure -> {
          release.join();
          notifiedCount.incrementAndGet();
        });
    ClientResources resources = ClientResources.create(1);
    RowshardClient client = RowshardClient.connect(config.resources(resources).build());
    var failedWrites =
        IntStream.range(0, CALLBACK_COUNT)
            .mapToObj(i -> client.write(new Increment("absent", encode("a")).add("n", 1)))
            .toArray(CompletableFuture<?>[]::new);

    assertThatThrownBy(() -> CompletableFuture.allOf(failedWrites).get(60, SECONDS))
        .hasCauseInstanceOf(WriteException.class);
    assertThat(client.write(createIncrement("a")).get().getLong("n")).isOne();

    release.complete(null);
    resources.close();
    assertThat(notifiedCount).hasValue(CALLBACK_COUNT);
  }

  @Test
  @ExpectedToFail(
      value = "One thread runs the callbacks of all futures in order",
      withExceptions = MultipleFailuresError.class)
  void shortCallbacksOfFuturesDelayNoLaterOutcome() throws Exception {
    AtomicInteger finishedCount = new AtomicInteger();
    try (RowshardClient client = RowshardClient.connect(config.build())) {
      var unused =
          writeWithCallbacks(
              client,
              SHORT_CALLBACK_COUNT,
              () -> {
                Uninterruptibles.sleepUninterruptibly(ofMillis(2));
                finishedCount.incrementAndGet();
              });

      client.write(createIncrement("a")).get();

      assertSoftly(
          softly -> softly.assertThat(finishedCount).hasValueLessThan(SHORT_CALLBACK_COUNT / 2));
    }
  }

  /** There are many pairs of callbacks, because a stall can replace the thread within a pair. */
  @Test
  void interruptStatusOfACallbackFailsNoFlushInALaterOne() throws Exception {
    AtomicInteger callbackCount = new AtomicInteger();
    Set<ErrorCode> errorCodes = ConcurrentHashMap.newKeySet();
    try (RowshardClient client = RowshardClient.connect(config.build())) {
      Runnable interruptOrFlush =
          () -> {
            if (callbackCount.getAndIncrement() % 2 == 0) {
              Thread.currentThread().interrupt();
              return;
            }
            try {
              client.flush();
            } catch (RowshardException e) {
              errorCodes.add(e.getCode());
            }
          };

      writeWithCallbacks(client, 200, interruptOrFlush).get(60, SECONDS);
    }

    assertThat(errorCodes).doesNotContain(ErrorCode.INTERRUPTED);
  }

  @Test
  void blockedFlushCallbackDelaysNoOtherFlushThatAwaitsTheListener() throws Exception {
    RowshardClient client = connectWithBlockedListener();
    CountDownLatch started = new CountDownLatch(3);

    flushWithCallbacks(
            client,
            3,
            () -> {
              started.countDown();
              Uninterruptibles.awaitUninterruptibly(started);
            })
        .get(30, SECONDS);

    assertThat(listFailedMutations(client::close)).hasSize(1);
  }

  @Test
  void callbacksOfFlushesThatAwaitedTheListenerCountTowardTheThreadLimit() throws Exception {
    RowshardClient client = connectWithBlockedListener();
    CompletableFuture<Void> refused = new CompletableFuture<>();

    flushWithCallbacks(
            client,
            CALLBACK_COUNT,
            () -> {
              try {
                client.flush();
              } catch (RowshardException e) {
                if (e.getCode() == ErrorCode.RESOURCE_EXHAUSTED) {
                  refused.complete(null);
                }
              }
              refused.join();
            })
        .get(60, SECONDS);

    assertThat(listFailedMutations(client::close)).hasSize(1);
  }

  @Test
  void flushCompletesAfterTheListenerHasClosedTheClient() {
    CompletableFuture<RowshardClient> clientToClose = new CompletableFuture<>();
    config.failureListener(failure -> clientToClose.join().close());
    RowshardClient client = RowshardClient.connect(config.build());
    var unused = client.write(new Increment("absent", encode("a")).add("n", 1));
    var flush = client.flushAsync();

    clientToClose.complete(client);

    assertThatThrownBy(() -> flush.get(60, SECONDS)).hasCauseInstanceOf(FlushException.class);
  }

  private void awaitIndirectlyInCallbacks(Function<RowshardClient, CompletableFuture<?>> call)
      throws Exception {
    try (RowshardClient client = RowshardClient.connect(config.build())) {
      try {
        writeWithCallbacks(
                client,
                CALLBACK_COUNT,
                () -> CompletableFuture.anyOf(call.apply(client), release).join())
            .get(10, SECONDS);
      } finally {
        release.complete(null);
      }
    }
  }

  private RowshardClient connectWithBlockedListener() {
    return RowshardClient.connect(config.failureListener(failure -> release.join()).build());
  }

  /** Starts flushes that all wait for one call of the listener, and then releases that call. */
  private CompletableFuture<Void> flushWithCallbacks(
      RowshardClient client, int flushCount, Runnable callback) {
    var failedWrite = client.write(new Increment("absent", encode("a")).add("n", 1));
    var callbacks =
        IntStream.range(0, flushCount)
            .mapToObj(i -> client.flushAsync().exceptionally(failure -> null).thenRun(callback))
            .toArray(CompletableFuture<?>[]::new);
    // The second write is dispatched after the outcomes of all flushes.
    assertThatThrownBy(failedWrite::join).hasCauseInstanceOf(WriteException.class);
    client.write(createIncrement("a")).join();
    release.complete(null);
    return CompletableFuture.allOf(callbacks);
  }

  /** Blocks the server meanwhile, so that no callback runs on the calling thread. */
  private CompletableFuture<Void> writeWithCallbacks(
      RowshardClient client, int writeCount, Runnable callback) {
    CompletableFuture<Void> serverBlocked = new CompletableFuture<>();
    CompletableFuture<Void> registered = new CompletableFuture<>();
    runtime
        .getEventLoop()
        .execute(
            () -> {
              serverBlocked.complete(null);
              registered.join();
            });
    serverBlocked.join();
    var callbacks =
        IntStream.range(0, writeCount)
            .mapToObj(i -> client.write(createIncrement("a")).thenRun(callback))
            .toArray(CompletableFuture<?>[]::new);
    registered.complete(null);
    return CompletableFuture.allOf(callbacks);
  }
}
