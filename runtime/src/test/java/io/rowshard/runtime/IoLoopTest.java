package io.rowshard.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class IoLoopTest {
  @Test
  void errorOutsideAnyTaskReachesTheFailureHandlerAndTheLoopContinues() throws Exception {
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    Error error = new OutOfMemoryError("thrown outside any task");
    IoLoop loop = new IoLoop("test", Transport.createHandlerFactory(), failure::complete);
    loop.start();

    loop.executeAfterIo(
        () ->
            loop.setPollDelay(
                () -> {
                  loop.setPollDelay(() -> 0);
                  throw error;
                }),
        0);

    assertThat(failure.get(60, SECONDS)).isSameAs(error);
    CompletableFuture<Void> laterTask = new CompletableFuture<>();
    loop.executeAfterIo(() -> laterTask.complete(null), 0);
    assertThat(laterTask).succeedsWithin(60, SECONDS);
  }
}
