package io.rowshard.client;

import static io.rowshard.client.ClientSimulation.encode;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.rowshard.protocol.proto.ChangeCursorRecord;
import io.rowshard.protocol.proto.ChangeSpan;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.NettyRuntime;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A blocking read that is interrupted, or whose scanner or reader is closed, leaves no work. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AbandonedReadTest {
  /** No server listens there. */
  private static final String CLOSED_ADDRESS = "127.0.0.1:1";

  @ParameterizedTest
  @ValueSource(strings = {"get", "scan", "listRanges", "createCursor", "splitCursor", "poll"})
  void readWithoutAMapEndsAtAnInterrupt(String kind) throws Exception {
    try (RowshardClient client = connectClient(CLOSED_ADDRESS)) {
      interruptReads(client, kind);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"get", "scan"})
  void readOfAFailingServerEndsAtAnInterrupt(String kind) throws Exception {
    List<Throwable> serverFailures = new CopyOnWriteArrayList<>();
    try (NettyRuntime runtime = NettyRuntime.create("fake-server", serverFailures::add)) {
      FakeCluster cluster = new FakeCluster();
      String address = cluster.startOnLoopback(runtime);
      cluster.servers.get(0).callFailure = Code.UNAVAILABLE;
      cluster.servers.get(0).scanFilter = request -> false;
      try (RowshardClient client = connectClient(address)) {
        client.admin().listRanges("t");
        interruptReads(client, kind);
      }
    }
    assertThat(serverFailures).isEmpty();
  }

  @Test
  void pollAfterAnInterruptContinuesFromItsCursor() throws Exception {
    try (RowshardClient client = connectClient(CLOSED_ADDRESS);
        ChangeReader reader = client.openChangeReader(createCursor())) {
      for (int index = 0; index < 10; index++) {
        interruptRead(() -> reader.pollChanges(ofHours(1)), 1000);
        assertThat(reader.pollChanges(ofSeconds(0)).getCursor().toByteArray())
            .isEqualTo(createCursor().toByteArray());
      }
      awaitNoWork(client);
    }
  }

  private static RowshardClient connectClient(String address) {
    return RowshardClient.connect(
        ClientConfig.builder().bootstrapServers(address).deliveryTimeout(ofHours(1)).build());
  }

  private static ChangeCursor createCursor() {
    return new ChangeCursor(
        ChangeCursorRecord.newBuilder()
            .setFormatVersion(1)
            .setTableName("t")
            .setStreamId(1)
            .addSpans(ChangeSpan.getDefaultInstance())
            .build());
  }

  private static void interruptReads(RowshardClient client, String kind) throws Exception {
    Random random = new Random(1);
    for (int index = 0; index < 50; index++) {
      interruptRead(() -> runRead(client, kind), random.nextInt(1 << random.nextInt(15)));
    }
    awaitNoWork(client);
  }

  private static void runRead(RowshardClient client, String kind) {
    switch (kind) {
      case "get" -> client.get("t", encode("a"));
      case "listRanges" -> client.admin().listRanges("t");
      case "createCursor" -> client.createChangeCursor("t", StartPosition.LATEST);
      case "splitCursor" -> client.splitChangeCursor(createCursor(), 2);
      case "scan" -> {
        try (RowScanner scanner = client.scan("t", new byte[0], new byte[0])) {
          scanner.iterator().next();
        }
      }
      default -> {
        try (ChangeReader reader = client.openChangeReader(createCursor())) {
          reader.pollChanges(ofHours(1));
        }
      }
    }
  }

  private static void interruptRead(Runnable read, int delayMicros) throws InterruptedException {
    CompletableFuture<RowshardException> failure = new CompletableFuture<>();
    Thread thread =
        new Thread(
            () -> failure.complete(catchThrowableOfType(RowshardException.class, read::run)));
    thread.start();
    MICROSECONDS.sleep(delayMicros);
    thread.interrupt();
    assertThat(failure.join().getCode()).isEqualTo(ErrorCode.INTERRUPTED);
  }

  private static void awaitNoWork(RowshardClient client) throws Exception {
    Object operations = readField(readField(client, "core"), "operations");
    long deadlineNanos = System.nanoTime() + ofSeconds(10).toNanos();
    for (String name : List.of("calls", "running")) {
      Collection<?> work = (Collection<?>) readField(operations, name);
      while (!work.isEmpty()) {
        assertThat(System.nanoTime()).as("%s=%d", name, work.size()).isLessThan(deadlineNanos);
        Thread.sleep(10);
      }
    }
  }

  private static Object readField(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }
}
