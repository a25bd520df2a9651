package io.rowshard.client;

import io.rowshard.client.internal.ClientCore;
import io.rowshard.runtime.FutureWaits;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Waits for the futures of {@link ClientCore} on a user's thread. */
final class Blocking {
  private Blocking() {}

  /** Returns the value of {@code future}, or throws its failure with this thread's stack trace. */
  static <T> T await(CompletableFuture<T> future) {
    try {
      return FutureWaits.get(future);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new RowshardException(ErrorCode.INTERRUPTED, "the calling thread was interrupted", e);
    } catch (ExecutionException e) {
      throw convertFailure(e);
    }
  }

  /** Like {@link #await}, but an interrupt also ends the read, which no one else waits for. */
  static <T> T awaitRead(CompletableFuture<T> read) {
    try {
      return await(read);
    } finally {
      if (!read.isDone()) {
        read.cancel(false);
      }
    }
  }

  /** Like {@link #await}, but an interrupt only sets the thread's interrupt status. */
  static void awaitUninterruptibly(CompletableFuture<?> future) {
    try {
      FutureWaits.join(future);
    } catch (CompletionException e) {
      throw convertFailure(e);
    }
  }

  private static RowshardException convertFailure(Exception wrapper) {
    if (wrapper.getCause() instanceof RowshardException failure) {
      failure.fillInStackTrace();
      return failure;
    }
    return new RowshardException(ErrorCode.INTERNAL, "unexpected " + wrapper.getMessage(), wrapper);
  }
}
