package io.rowshard.client;

import static io.rowshard.client.ClientSimulation.createIncrement;
import static io.rowshard.client.ClientSimulation.encode;
import static java.time.Duration.ofMillis;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.rowshard.runtime.NettyRuntime;
import java.io.IOException;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The ownership of failures, on real threads and sockets. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class RowWriterTest {
  private final NettyRuntime runtime = NettyRuntime.create("fake-server", NettyRuntime::halt);
  private final Mutation failing = createFailingWrite();
  private ClientConfig.Builder config;
  private RowshardClient client;
  private RowWriter writer;

  @BeforeEach
  void connect() throws IOException {
    String serverAddress = new FakeCluster().startOnLoopback(runtime);
    config = ClientConfig.builder().bootstrapServers(serverAddress).linger(ofMillis(1));
    client = RowshardClient.connect(config.build());
    writer = client.createWriter();
  }

  /** Each test has received or dismissed all its failures. */
  @AfterEach
  void close() {
    try (runtime) {
      client.close();
    }
  }

  @Test
  void flushThrowsTheFailuresOfItsWriterFromAnyThread() {
    CompletableFuture.runAsync(() -> awaitOutcome(writer.write(failing))).join();

    assertThat(listFailedMutations(client::flush)).isEmpty();
    assertThat(listFailedMutations(client.createWriter()::flush)).isEmpty();
    assertThat(listFailedMutations(writer::flush)).containsExactly(failing);
    assertThat(listFailedMutations(writer::flush)).isEmpty();
    assertThat(listFailedMutations(writer::close)).isEmpty();
  }

  @Test
  void unreachableWritersShareOneBoundAndCloseCountsAllTheirFailures() {
    Mutation large = new Put("t", new byte[0]).add("c", new byte[8 << 20]);
    for (int index = 0; index < 24; index++) {
      awaitOutcome(client.createWriter().write(large));
      System.gc();
    }
    awaitOutcome(writer.write(large));
    RowWriter laterWriter = client.createWriter();
    awaitOutcome(laterWriter.write(large));
    client.createWriter().close();

    assertThat(listFailedMutations(laterWriter::flush)).containsExactly(large);
    assertThat(listFailedMutations(writer::flush)).containsExactly(large);
    assertThat(listFailedMutations(client::flush)).isEmpty();
    FlushException report = catchThrowableOfType(FlushException.class, client::close);
    assertThat(report.getFailureCount()).isEqualTo(24);
    assertThat(report.getFailures()).hasSize(8);
  }

  @Test
  void flushThrowsNoFailureOfTheClientsOwnWrites() {
    awaitOutcome(client.write(failing));

    assertThat(listFailedMutations(writer::flush)).isEmpty();
    assertThat(listFailedMutations(client::flush)).containsExactly(failing);
  }

  @Test
  void concurrentWritersEachGetExactlyTheirOwnFailures() {
    IntStream.range(0, 500)
        .parallel()
        .forEach(
            index -> {
              try (RowWriter own = client.createWriter()) {
                var saved = own.write(createIncrement("a"));
                List<Mutation> failures =
                    IntStream.range(0, index % 3).mapToObj(i -> createFailingWrite()).toList();
                for (Mutation failure : failures) {
                  var unused = own.write(failure);
                }

                assertThat(listFailedMutations(own::flush)).isEqualTo(failures);
                assertThat(saved).isCompleted();
              }
            });

    assertThat(client.get("t", encode("a")).orElseThrow().getLong("n")).isEqualTo(500);
  }

  @Test
  void failureOfAnAsynchronousFlushIsThrownOnceMoreUnlessDismissed() {
    var unused = writer.write(createFailingWrite());
    writer.dismissFailures(awaitReport(writer.flushAsync()));
    unused = writer.write(failing);
    assertThat(awaitReport(writer.flushAsync()).getFailureCount()).isOne();
    writer.flushAsync().join();

    assertThat(listFailedMutations(writer::flush)).containsExactly(failing);
    assertThat(listFailedMutations(writer::close)).isEmpty();
  }

  @Test
  void clientCloseThrowsTheFailuresOfWritersAndLeavesThemToTheirFlushes() {
    Mutation own = createFailingWrite();
    awaitOutcome(writer.write(failing));
    awaitOutcome(client.write(own));

    assertThat(listFailedMutations(client::close)).containsExactlyInAnyOrder(failing, own);
    assertThat(listFailedMutations(client::close)).isEmpty();
    assertThat(listFailedMutations(writer::flush)).containsExactly(failing);
  }

  @Test
  void closedWriterRefusesWrites() {
    var saved = writer.write(createIncrement("a"));
    Thread.currentThread().interrupt();
    writer.close();

    assertThat(Thread.interrupted()).isTrue();
    assertThat(saved).isCompleted();
    assertThat(catchThrowable(writer.tryWrite(createIncrement("a"))::join))
        .hasMessageContaining("the writer is closed");
    assertThat(listFailedMutations(writer::close)).hasSize(1);
    assertThat(client.write(createIncrement("a")).join().getLong("n")).isEqualTo(2);
  }

  @Test
  void onlyTheWriterOrItsClientDismissesAReport() {
    var unused = writer.write(failing);
    FlushException report = awaitReport(writer.flushAsync());

    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.createWriter().dismissFailures(report));
    try (RowshardClient other = RowshardClient.connect(config.build())) {
      assertThatIllegalArgumentException().isThrownBy(() -> other.dismissFailures(report));
    }
    client.dismissFailures(report);
    assertThat(listFailedMutations(writer::close)).isEmpty();
  }

  @Test
  void flushInAListenerDoesNotTakeAFailureFromTheApplication() throws Exception {
    CompletableFuture<List<Mutation>> listenerReport = new CompletableFuture<>();
    client.close();
    config.failureListener(failure -> listenerReport.complete(listFailedMutations(writer::flush)));
    client = RowshardClient.connect(config.build());
    writer = client.createWriter();
    var unused = writer.write(failing);

    assertThat(listenerReport.get(60, SECONDS)).containsExactly(failing);
    assertThat(listFailedMutations(writer::flush)).containsExactly(failing);
  }

  @Test
  void blockingFlushFailsUntilAShortListIsDismissed() {
    Mutation large = new Put("t", new byte[0]).add("c", new byte[8 << 20]);
    IntStream.range(0, 9).forEach(i -> awaitOutcome(writer.write(large)));

    FlushException report = catchThrowableOfType(FlushException.class, writer::flush);

    assertThat(report.getFailures()).hasSize(8);
    assertThat(report).hasMessageContainingAll("failure_count=9", "dismissFailures");
    assertThat(catchThrowableOfType(FlushException.class, writer::flush).getFailureCount())
        .isEqualTo(9);
    assertThat(listFailedMutations(client.createWriter()::flush)).isEmpty();
    writer.dismissFailures(report);
    assertThat(listFailedMutations(writer::flush)).isEmpty();
  }

  @Test
  void thrownFailureIsReleased() throws InterruptedException {
    awaitOutcome(writer.write(failing));
    var failure =
        new WeakReference<>(
            catchThrowableOfType(FlushException.class, writer::flush).getFailures().get(0));
    writer.write(createIncrement("a")).join(); // The dispatcher retains its last future.

    for (int i = 0; i < 100 && failure.get() != null; i++) {
      // Continuous collections can starve a worker that has not returned from the delivery yet.
      Thread.sleep(i);
      System.gc();
      releaseCaughtException();
    }

    assertThat(failure.get()).isNull();
  }

  /**
   * Overwrites HotSpot's GC root {@code JavaThread::_vm_result}, where C1-compiled code can leave
   * the exception that this thread has caught. The first allocation after a collection does so,
   * because it calls the VM for a new allocation buffer.
   */
  @SuppressWarnings("ReachabilityFenceUsage") // The fence only prevents allocation elimination.
  private static void releaseCaughtException() {
    Reference.reachabilityFence(new byte[1]);
  }

  private static Mutation createFailingWrite() {
    return new Increment("absent", encode("a")).add("n", 1);
  }

  private static void awaitOutcome(CompletableFuture<?> future) {
    future.exceptionally(failure -> null).join();
  }

  private static FlushException awaitReport(CompletableFuture<Void> flush) {
    return (FlushException) catchThrowable(flush::join).getCause();
  }

  static List<Mutation> listFailedMutations(Runnable flush) {
    try {
      flush.run();
      return List.of();
    } catch (FlushException e) {
      assertThat(e.getFailureCount()).isEqualTo(e.getFailures().size());
      return e.getFailures().stream().map(WriteException::getMutation).toList();
    }
  }
}
