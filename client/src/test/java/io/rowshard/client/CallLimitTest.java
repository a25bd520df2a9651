package io.rowshard.client;

import static io.rowshard.client.ClientSimulation.createIncrement;
import static io.rowshard.client.ClientSimulation.encode;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.internal.ClientCore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The calls that wait for one server must leave capacity for the others, and for flushes. */
class CallLimitTest {
  private static final int CALL_LIMIT = 65_536;

  private final ClientSimulation test = new ClientSimulation(3);
  private final ClientCore client = test.warmUp(test.connect());
  private final List<CompletableFuture<Optional<Row>>> reads = new ArrayList<>();

  @Test
  void readsOfAPausedServerDoNotFailCallsOfOtherServers() {
    test.getProcess(0).pause();
    for (int i = 0; i < 100; i++) {
      startReads(1000);
      test.simulation.runFor(ofMillis(50));
    }

    assertThat(test.await(client.get("t", encode("b")))).isEmpty();
    assertThatFlushSucceeds();
    assertThat(test.awaitFailure(reads.get(reads.size() - 1), RowshardException.class).getCode())
        .isEqualTo(ErrorCode.BUFFER_FULL);
    var pendingReads = reads.stream().filter(read -> !read.isDone()).toList();
    assertThat(pendingReads).hasSize(CALL_LIMIT);
    test.cluster.failOver(test.getServer(0));
    pendingReads.forEach(test::await);
  }

  @Test
  void flushAndCloseAreAdmittedWhileReadsAreRefused() {
    test.getProcess(0).pause();
    startReads(100_000);
    assertThat(reads.get(reads.size() - 1).isCompletedExceptionally()).isTrue();

    assertThatFlushSucceeds();
    test.await(client.close(Duration.ofSeconds(1)));
  }

  private void startReads(int readCount) {
    for (int i = 0; i < readCount; i++) {
      reads.add(client.get("t", encode("a")));
    }
  }

  private void assertThatFlushSucceeds() {
    var write = client.write(createIncrement("b"));
    test.await(client.flush());
    assertThat(write).isCompleted();
    assertThat(test.getCounter("b")).isEqualTo(1);
  }
}
