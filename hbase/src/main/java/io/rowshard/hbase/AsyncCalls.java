package io.rowshard.hbase;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Keeps blocking calls off an application's threads, and its callbacks off the I/O thread. */
final class AsyncCalls {
  /** Idle threads exit, so that calls which race with a connection's close still complete. */
  static final Executor EXECUTOR =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("rowshard-hbase-%d").build());

  private AsyncCalls() {}

  static <T> CompletableFuture<T> startCall(Callable<T> call, Executor executor) {
    var result = new CompletableFuture<T>();
    executor.execute(
        () -> {
          try {
            result.complete(call.call());
          } catch (Throwable e) {
            result.completeExceptionally(e);
          }
        });
    return result;
  }

  /** As in HBase, callbacks receive a failure without a {@code CompletionException} around it. */
  static <T> CompletableFuture<T> deliverResult(CompletableFuture<T> source, Executor executor) {
    var result = new CompletableFuture<T>();
    var unused =
        source
            .handleAsync(
                (value, failure) ->
                    failure == null
                        ? result.complete(value)
                        : result.completeExceptionally(Failures.convertFailure(failure)),
                executor)
            .exceptionally(result::completeExceptionally);
    return result;
  }
}
