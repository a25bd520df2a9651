package io.rowshard.client;

import static io.rowshard.client.ClientSimulation.createIncrement;
import static io.rowshard.client.ClientSimulation.createPut;
import static io.rowshard.client.ClientSimulation.encode;
import static io.rowshard.client.ClientSimulation.getRangeKey;
import static io.rowshard.client.RowWriterTest.listFailedMutations;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.client.WriteOutcome;
import io.rowshard.runtime.NettyRuntime;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The blocking client on real threads and sockets. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RowshardClientTest {
  private static final int THREAD_COUNT = 4;

  private final List<Throwable> serverFailures = Collections.synchronizedList(new ArrayList<>());
  private final NettyRuntime runtime = NettyRuntime.create("fake-server", serverFailures::add);
  private final FakeCluster cluster = new FakeCluster();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private ClientConfig.Builder config;
  private String serverAddress;

  @BeforeEach
  void startServer() throws IOException {
    serverAddress = cluster.startOnLoopback(runtime, "b", "c");
    config = ClientConfig.builder().bootstrapServers(serverAddress).linger(ofMillis(1));
  }

  @AfterEach
  void stopServer() {
    threads.shutdownNow();
    runtime.close();
    assertThat(serverFailures).isEmpty();
  }

  @Test
  void concurrentWritersAndFlushesCountExactly() throws Exception {
    try (RowshardClient client = RowshardClient.connect(config.bufferBytes(64 << 10).build())) {
      runOnThreads(
          () -> {
            for (int round = 0; round < 20; round++) {
              var writes =
                  IntStream.range(0, 250)
                      .mapToObj(i -> client.write(createIncrement("a")))
                      .toList();
              client.flush();
              assertThat(writes).allMatch(CompletableFuture::isDone);
            }
          });

      assertThat(client.get("t", encode("a")).orElseThrow().getLong("n"))
          .isEqualTo(THREAD_COUNT * 5_000);
      SimpleMeterRegistry registry = new SimpleMeterRegistry();
      new MicrometerClientMetrics(client.getMetrics(), Tags.empty()).bindTo(registry);
      assertThat(registry.get("rowshard.client.rows.saved").functionCounter().count())
          .isEqualTo(THREAD_COUNT * 5_000);
    }
  }

  @Test
  void scannerContinuesAfterItsPrefetchHasTimedOut() {
    try (RowshardClient writer = RowshardClient.connect(config.build())) {
      List.of("a", "b", "c").forEach(key -> writer.write(createIncrement(key)).join());
    }
    FakeServer server = cluster.servers.get(0);
    server.scanFilter = request -> request.getStartKey().isEmpty();
    try (RowshardClient client =
        RowshardClient.connect(config.deliveryTimeout(ofSeconds(4)).build())) {
      var rows = client.scan("t", new byte[0], new byte[0]).iterator();
      assertThat(rows.next().getKey()).isEqualTo(encode("a"));
      assertThatThrownBy(() -> client.scan("t", encode("b"), new byte[0]).iterator().next())
          .hasMessageContaining("exceeded delivery_timeout_ms");
      server.scanFilter = request -> true;

      assertThat(rows).toIterable().map(Row::getKey).containsExactly(encode("b"), encode("c"));
    }
  }

  @Test
  void onlyFullPagesRaiseTheByteLimitOfAScan() throws IOException {
    FakeServer server = cluster.servers.get(0);
    ReadOptions options = ReadOptions.DEFAULT.withoutRowsWhere(Condition.isPresent("absent"));
    try (RowshardClient client = RowshardClient.connect(config.build())) {
      client.scan("t", new byte[0], new byte[0]).forEach(row -> {});
      assertThat(runtime.call(() -> server.maxScanByteLimit)).isEqualTo(128 << 10);

      for (int i = 0; i < 20; i++) {
        client.write(new Put("t", encode("c" + i)).add("c", new byte[10_000])).join();
      }
      client.scan("t", new byte[0], new byte[0], options).forEach(row -> {});
      assertThat(runtime.call(() -> server.maxScanByteLimit)).isEqualTo(256 << 10);
    }
  }

  @Test
  void applicationThatFillsItsHeapLosesNoWrite(@TempDir Path directory) throws Exception {
    Path output = directory.resolve("output");
    Process application =
        startApplication(
            output,
            "-Xmx32m",
            "-XX:+UseSerialGC",
            FullHeapApplication.class.getName(),
            config.build().getBootstrapServers(),
            "2000");
    try {
      assertThat(application.waitFor(60, TimeUnit.SECONDS))
          .as("the application has ended")
          .isTrue();
      assertThat(application.exitValue()).as(Files.readString(output)).isZero();
    } finally {
      application.destroyForcibly();
    }
  }

  /** Starts a JVM with the class path of this one. */
  static Process startApplication(Path output, String... arguments) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command =
        new ArrayList<>(List.of(java, "-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(output.toFile())
        .start();
  }

  @Test
  void writesRacingCloseEachGetACorrectOutcome() throws Exception {
    ConcurrentLinkedQueue<CompletableFuture<WriteResult>> writes = new ConcurrentLinkedQueue<>();
    for (int round = 0; round < 20; round++) {
      RowshardClient client = RowshardClient.connect(config.build());
      runOnThreads(
          () -> {
            for (int i = 0; i < 100; i++) {
              writes.add(client.write(createIncrement("a")));
            }
            try {
              client.close();
            } catch (FlushException e) {
              assertThat(e.getFailures())
                  .allMatch(failure -> failure.getCode() == ErrorCode.CLIENT_CLOSED);
            }
          });
      assertThat(writes).allMatch(CompletableFuture::isDone);
      assertThatThrownBy(() -> client.get("t", encode("a"))).hasMessageContaining("closed");
    }

    long savedCount = writes.stream().filter(write -> !write.isCompletedExceptionally()).count();
    assertThat(runtime.call(() -> cluster.getCell("t", "a", "n")))
        .isEqualTo(Longs.toByteArray(savedCount));
  }

  @Test
  void callbackMayWaitForWritesReadsFlushAndClose() throws Exception {
    RowshardClient client = RowshardClient.connect(config.linger(ofSeconds(20)).build());
    CompletableFuture<Long> counter =
        client
            .write(createIncrement("a"))
            .thenApply(
                result -> {
                  assertThat(Thread.currentThread().getName()).startsWith("rowshard-callback");
                  var inner = client.write(createIncrement("a"));
                  client.flush();
                  assertThat(inner).isCompleted();
                  long value = client.getAsync("t", encode("a")).join().orElseThrow().getLong("n");
                  client.close();
                  return value;
                });

    client.flushAsync().join();

    assertThat(counter.get()).isEqualTo(2);
  }

  @Test
  void moreFlushingCallbacksThanCallbackThreadsDoNotDeadlock() {
    try (RowshardClient client = RowshardClient.connect(config.linger(ofSeconds(20)).build())) {
      var callbacks =
          IntStream.range(0, 300)
              .mapToObj(i -> client.write(createIncrement("a")).thenRun(client::flush))
              .toList();

      client.flush();

      assertThat(callbacks.get(0).join()).isNull();
      assertThatThrownBy(callbacks.get(299)::join).hasMessageContaining("all 256 callback threads");
    }
  }

  @Test
  void blockedCallbackStallsNeitherItsClientNorOthersOnItsThread() {
    CountDownLatch release = new CountDownLatch(1);
    try (ClientResources resources = ClientResources.create(1);
        RowshardClient first =
            RowshardClient.connect(config.linger(ofSeconds(20)).resources(resources).build());
        RowshardClient second = RowshardClient.connect(config.build())) {
      var blocked =
          first
              .write(createIncrement("a"))
              .thenRun(() -> Uninterruptibles.awaitUninterruptibly(release));
      first.flush();

      var other = second.write(createIncrement("a"));
      second.flush();

      assertThat(other.join().getLong("n")).isEqualTo(2);
      assertThat(blocked).isNotDone();
      release.countDown();
    }
  }

  @Test
  void futuresBecomeDoneInOrderWhileWorkersReplaceBlockedOnes() {
    CountDownLatch release = new CountDownLatch(1);
    try (RowshardClient client = RowshardClient.connect(config.linger(ofSeconds(20)).build())) {
      var writes =
          IntStream.range(0, 2_000).mapToObj(i -> client.write(createIncrement("a"))).toList();
      List<CompletableFuture<Boolean>> checks = new ArrayList<>();
      for (int i = 200; i < writes.size(); i += 200) {
        var earlier = writes.subList(0, i);
        checks.add(
            writes
                .get(i)
                .thenApply(
                    result -> {
                      boolean areEarlierDone = earlier.stream().allMatch(CompletableFuture::isDone);
                      Uninterruptibles.awaitUninterruptibly(release);
                      return areEarlierDone;
                    }));
      }

      client.flush();
      release.countDown();

      assertThat(checks).allMatch(CompletableFuture::join);
    }
  }

  @Test
  void rangeWhoseRowsFillTheBufferBlocksOnlyItsOwnWriters() throws Exception {
    AtomicBoolean isRefusing = new AtomicBoolean(true);
    cluster.servers.get(0).admission =
        batch -> {
          MutationView row = batch.peek(new MutationView());
          boolean isFirstRange = row.getBuffer().getByte(row.getKeyOffset()) == 'a';
          return isFirstRange && isRefusing.get() ? WriteOutcome.RETRY : null;
        };
    config
        .overflowPolicy(OverflowPolicy.BLOCK)
        .bufferBytes(1 << 20)
        .deliveryTimeout(ofSeconds(100));
    try (RowshardClient client = RowshardClient.connect(config.build())) {
      Future<?> blocked =
          threads.submit(() -> client.write(createPut("a", "x".repeat(2 << 20))).join());
      while (client.getMetrics().getBufferedBytes() == 0) {
        MILLISECONDS.sleep(1);
      }

      for (int index = 0; index < 100; index++) {
        assertThat(client.write(createPut("b", "value"))).isCompleted();
      }

      assertThat(blocked).isNotDone();
      isRefusing.set(false);
      blocked.get();
    }
  }

  @Test
  void closingResourcesFirstGivesPendingWritesAnOutcome() {
    ClientResources resources = ClientResources.create(1);
    RowshardClient client =
        RowshardClient.connect(config.linger(ofSeconds(20)).resources(resources).build());
    var write = client.write(createIncrement("a"));

    resources.close();

    assertThat(write).isDone();
    assertThat(client.write(createIncrement("a"))).isCompletedExceptionally();
    assertThat(catchThrowableOfType(FlushException.class, client::close).getFailureCount())
        .isEqualTo(write.isCompletedExceptionally() ? 2 : 1);
    client.close();
  }

  @Test
  void flushAndCloseThrowOwnFailuresThatAnotherThreadHasTaken() throws Exception {
    refuseWrites();
    RowshardClient client = RowshardClient.connect(config.build());
    for (Runnable barrier : List.<Runnable>of(client::flush, client::close)) {
      Mutation mutation = createIncrement("a");
      var unused = client.write(mutation);

      assertThat(threads.submit(() -> listFailedMutations(barrier)).get())
          .containsExactly(mutation);
      assertThat(threads.submit(() -> listFailedMutations(barrier)).get()).isEmpty();
      assertThat(listFailedMutations(barrier)).containsExactly(mutation);
      assertThat(listFailedMutations(barrier)).isEmpty();
    }
  }

  @Test
  void waitForTheClientsFutureInTheCommonPoolRunsNoOtherTask() {
    Set<Thread> waitingThreads = ConcurrentHashMap.newKeySet();
    try (RowshardClient client = RowshardClient.connect(config.build())) {
      runInCommonPool(
          600,
          () -> {
            assertThat(waitingThreads.add(Thread.currentThread())).isTrue();
            client.write(createIncrement("a")).join();
            assertThat(Futures.getUnchecked(client.getAsync("t", encode("a")))).isPresent();
            assertThatCode(() -> client.write(createIncrement("a")).get(1, MINUTES))
                .doesNotThrowAnyException();
            waitingThreads.remove(Thread.currentThread());
          });
    }
  }

  @Test
  void closingResourcesInTheCommonPoolRunsNoOtherTask() {
    Set<Thread> closingThreads = ConcurrentHashMap.newKeySet();
    runInCommonPool(
        100,
        () -> {
          assertThat(closingThreads.add(Thread.currentThread())).isTrue();
          try (ClientResources resources = ClientResources.create(1)) {
            ClientConfig shared =
                ClientConfig.builder().bootstrapServers(serverAddress).resources(resources).build();
            var unused = RowshardClient.connect(shared).write(createIncrement("a"));
          } finally {
            closingThreads.remove(Thread.currentThread());
          }
        });
  }

  /** Starts the tasks from a worker, so that they are in its own queue. */
  private static void runInCommonPool(int taskCount, Runnable task) {
    CompletableFuture.supplyAsync(
            () ->
                IntStream.range(0, taskCount)
                    .mapToObj(i -> CompletableFuture.runAsync(task))
                    .toArray(CompletableFuture<?>[]::new))
        .thenCompose(CompletableFuture::allOf)
        .join();
  }

  /** There are more tasks than the common pool has spare threads. */
  @Test
  void flushInTheCommonPoolThrowsTheFailureOfItsOwnTask() throws IOException {
    refuseWrites();
    try (RowshardClient client = RowshardClient.connect(config.build())) {
      AtomicInteger taskCount = new AtomicInteger();
      Runnable writeAndFlush =
          () -> {
            Mutation mutation = createIncrement("a" + taskCount.incrementAndGet());
            var unused = client.write(mutation);
            assertThat(client.get("t", encode("a"))).isEmpty();
            assertThat(listFailedMutations(client::flush)).contains(mutation);
          };

      runInCommonPool(600, writeAndFlush);
    }
  }

  @Test
  void flushInTheCommonPoolThrowsItsFailureAfterAWaitForAnotherFuture() throws Exception {
    assumeThat(new CompletableFuture<Void>().defaultExecutor()).isSameAs(ForkJoinPool.commonPool());
    refuseWrites();
    Mutation mutation = createIncrement("a");
    try (RowshardClient client = RowshardClient.connect(config.build())) {
      List<Mutation> failedMutations =
          CompletableFuture.supplyAsync(
                  () -> {
                    var unused = client.write(mutation);
                    assertThat(runInNestedTask(() -> listFailedMutations(client::flush)))
                        .containsExactly(mutation);
                    return listFailedMutations(client::flush);
                  })
              .get();

      assertThat(failedMutations).containsExactly(mutation);
    }
  }

  /**
   * Joins a future, so that this worker of the common pool runs {@code action} in another task.
   * Each other worker, including the 256 spare ones, steals at most one task, which blocks it.
   */
  private static <T> T runInNestedTask(Supplier<T> action) {
    Thread waitingThread = Thread.currentThread();
    CompletableFuture<T> result = new CompletableFuture<>();
    CountDownLatch release = new CountDownLatch(1);
    for (int index = 0; index < ForkJoinPool.getCommonPoolParallelism() + 300; index++) {
      var unused =
          CompletableFuture.runAsync(
              () -> {
                if (!Thread.currentThread().equals(waitingThread)) {
                  Uninterruptibles.awaitUninterruptibly(release);
                } else if (!result.isDone()) {
                  result.complete(action.get());
                }
              });
    }
    try {
      return result.orTimeout(60, TimeUnit.SECONDS).join();
    } finally {
      release.countDown();
    }
  }

  @Test
  void interruptedOrCancelledFlushConsumesNoFailure() throws IOException {
    refuseWrites();
    CountDownLatch release = new CountDownLatch(1);
    runtime.getEventLoop().execute(() -> Uninterruptibles.awaitUninterruptibly(release));
    try (RowshardClient client = RowshardClient.connect(config.build())) {
      Mutation mutation = createIncrement("a");
      var unused = client.write(mutation);
      client.flushAsync().cancel(false);
      Thread.currentThread().interrupt();
      RowshardException interruption = catchThrowableOfType(RowshardException.class, client::flush);
      release.countDown();

      assertThat(Thread.interrupted()).isTrue();
      assertThat(interruption.getCode()).isEqualTo(ErrorCode.INTERRUPTED);
      assertThat(listFailedMutations(client::flush)).containsExactly(mutation);
    }
  }

  @Test
  void asynchronousFlushWhoseWaitEndedEarlyConsumesNoFailure() throws IOException {
    refuseWrites();
    CountDownLatch release = new CountDownLatch(1);
    runtime.getEventLoop().execute(() -> Uninterruptibles.awaitUninterruptibly(release));
    try (RowshardClient client = RowshardClient.connect(config.build())) {
      Mutation mutation = createIncrement("a");
      var unused = client.write(mutation);
      CompletableFuture<Void> timedOut = client.flushAsync();
      CompletableFuture<Void> interrupted = client.flushAsync();

      Throwable timeout = catchThrowable(() -> timedOut.get(1, MILLISECONDS));
      Thread.currentThread().interrupt();
      Throwable interruption = catchThrowable(interrupted::get);
      release.countDown();

      assertThat(timeout).isInstanceOf(TimeoutException.class);
      assertThat(interruption).isInstanceOf(InterruptedException.class);
      assertThatThrownBy(timedOut::join).hasCauseInstanceOf(FlushException.class);
      assertThatThrownBy(interrupted::join).hasCauseInstanceOf(FlushException.class);
      assertThat(listFailedMutations(client::flush)).containsExactly(mutation);
    }
  }

  @Test
  void flushWaitsUntilTheListenerHasReturnedForEveryFailure() throws IOException {
    refuseWrites();
    Mutation first = createIncrement("a");
    CountDownLatch release = new CountDownLatch(1);
    AtomicLong notifiedCount = new AtomicLong();
    config.failureListener(
        failure -> {
          if (first.equals(failure.getMutation())) {
            Uninterruptibles.awaitUninterruptibly(release);
          }
          notifiedCount.incrementAndGet();
        });
    try (RowshardClient client = RowshardClient.connect(config.build())) {
      var unused = client.write(first);
      for (int i = 0; i < 3_000; i++) {
        unused = client.write(createIncrement(i == 0 ? "" : "a"));
      }
      CompletableFuture<Void> flush = client.flushAsync();
      unused.exceptionally(failure -> null).join();
      client
          .getAsync("t", encode("a"))
          .join(); // Later completions have passed the blocked listener.
      boolean wasDoneEarly = flush.isDone();
      release.countDown();

      assertThatThrownBy(flush::join).hasMessageContaining("failure_count=3001");
      assertThat(notifiedCount).hasValue(3_001);
      assertThat(wasDoneEarly).isFalse();
      assertThat(listFailedMutations(client::close)).hasSize(3_001);
    }
  }

  @Test
  void listenerMayFlushAndThrow() throws IOException {
    refuseWrites();
    CompletableFuture<RowshardClient> connected = new CompletableFuture<>();
    config.failureListener(
        failure -> {
          connected.join().flush();
          throw new IllegalStateException("scripted listener failure");
        });
    try (RowshardClient client = RowshardClient.connect(config.build())) {
      connected.complete(client);
      Mutation mutation = createIncrement("a");
      var unused = client.write(mutation);

      assertThat(listFailedMutations(client::flush)).containsExactly(mutation);
    }
  }

  @Test
  void flushInAListenerThrowsItsOwnFailureBeforeTheListenerHasSeenThat() throws Exception {
    refuseWrites();
    Mutation deadLetter = createIncrement("b");
    CompletableFuture<RowshardClient> connected = new CompletableFuture<>();
    CompletableFuture<List<Mutation>> listenerReport = new CompletableFuture<>();
    config.failureListener(
        failure -> {
          if (deadLetter.equals(failure.getMutation())) {
            listenerReport.join(); // Blocks like a second call of a synchronized listener.
          } else {
            var unused = connected.join().write(deadLetter);
            listenerReport.complete(listFailedMutations(connected.join()::flush));
          }
        });
    RowshardClient client = RowshardClient.connect(config.build());
    connected.complete(client);
    Mutation event = createIncrement("a");
    var unused = client.write(event);

    assertThat(listenerReport.get()).containsExactly(deadLetter);
    assertThat(listFailedMutations(client::close)).containsExactly(event);
  }

  @Test
  void failuresOfATerminatedThreadAreReleased() throws InterruptedException {
    try (RowshardClient client = RowshardClient.connect(config.build())) {
      WeakReference<Mutation> mutation = writeOnNewThread(client, createIncrement(""));
      assertThat(listFailedMutations(client::flush).size()).isOne();

      for (int i = 0; i < 100 && mutation.get() != null; i++) {
        System.gc();
        client.flush();
      }

      assertThat(mutation.get()).isNull();
    }
  }

  private static WeakReference<Mutation> writeOnNewThread(RowshardClient client, Mutation mutation)
      throws InterruptedException {
    AtomicReference<Throwable> failure = new AtomicReference<>();
    Thread thread = new Thread(() -> failure.set(catchThrowable(client.write(mutation)::join)));
    thread.start();
    thread.join();
    return new WeakReference<>(((WriteException) failure.getAndSet(null).getCause()).getMutation());
  }

  private void refuseWrites() throws IOException {
    runtime.call(() -> cluster.servers.get(0).refusal = WriteOutcome.DENIED);
  }

  @Test
  void scannerPagesThroughRangesUpToItsLimit() {
    List<String> keys =
        IntStream.range(0, 900).mapToObj(i -> getRangeKey(i / 300) + (1_000 + i)).toList();
    try (RowshardClient client = RowshardClient.connect(config.build())) {
      assertThat(keys.stream().map(key -> client.write(createPut(key, "x".repeat(1_000)))).toList())
          .allMatch(write -> write.join() != null);

      for (int rowLimit : new int[] {0, 1, 450, 5_000}) {
        List<String> scanned = new ArrayList<>();
        try (RowScanner scanner = client.scan("t", new byte[0], new byte[0], rowLimit)) {
          scanner.forEach(row -> scanned.add(new String(row.getKey(), UTF_8)));
        }
        assertThat(scanned).isEqualTo(keys.subList(0, Math.min(rowLimit, keys.size())));
      }
      assertThat(client.scan("t", encode("c"), encode("a")).iterator()).isExhausted();
    }
  }

  @Test
  void invalidSettingsNameTheValue() {
    assertThatThrownBy(() -> RowshardClient.connect("no-port")).hasMessageContaining("no-port");
    assertThatThrownBy(() -> config.linger(ofSeconds(31)).build())
        .hasMessageContaining("linger=PT31S");
  }

  private void runOnThreads(Runnable task) throws Exception {
    for (Future<Object> result :
        threads.invokeAll(Collections.nCopies(THREAD_COUNT, Executors.callable(task)))) {
      result.get();
    }
  }
}
