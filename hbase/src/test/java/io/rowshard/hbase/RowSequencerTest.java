package io.rowshard.hbase;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Put;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class RowSequencerTest {
  private static final byte[] KEY = {1};

  @Test
  @Timeout(60)
  void blockedTableDelaysNoWriteOfAnother() {
    ActionBacklog backlog = new ActionBacklog();
    RowSequencer sequencer = new RowSequencer(backlog);
    CompletableFuture<Void> read = new CompletableFuture<>();
    CompletableFuture<Void> blocked = new CompletableFuture<>();
    CompletableFuture<String> quota = new CompletableFuture<>();
    var bulkWrite =
        sequencer.startWrite(
            new Put("bulk", KEY).add("c", new byte[(int) ActionBacklog.MAX_BYTES]),
            RowSequencer.Mode.PIPELINED,
            read,
            () -> {
              blocked.complete(null);
              return completedFuture(quota.join());
            });
    read.complete(null);
    blocked.join();

    try {
      backlog.awaitCapacity("billing", MINUTES.toNanos(10));
      CompletableFuture<Void> otherRead = new CompletableFuture<>();
      var otherWrite =
          sequencer.startWrite(
              new Put("billing", KEY),
              RowSequencer.Mode.PIPELINED,
              otherRead,
              () -> completedFuture("saved"));
      otherRead.complete(null);

      assertThat(otherWrite).succeedsWithin(Duration.ofSeconds(30));
      assertThat(bulkWrite).isNotDone();
    } finally {
      quota.complete("saved");
    }
  }
}
