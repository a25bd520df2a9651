package io.rowshard.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.protocol.proto.BackupLocation;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.EventLoop.Pool;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Calls a backup location on background threads. A call that makes no progress for the timeout
 * fails, and frees its memory even if its thread stays blocked. Confined to the event loop.
 */
public final class LocationAccess {
  /** Blocking work at a location. */
  public interface Task<T> {
    T run(BackupRepository repository) throws IOException;
  }

  /** Learns how calls end. */
  public interface Listener {
    /** A call has ended before its timeout, perhaps with an error. */
    default void onResponse() {}

    /** A call has timed out. {@code threadExit} completes when its thread is free again. */
    default void onTimeout(CompletableFuture<?> threadExit) {}
  }

  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(200);

  private final EventLoop loop;
  private final BackupLocation location;
  private final long timeoutNanos;
  private final Listener listener;

  public LocationAccess(EventLoop loop, BackupLocation location, long timeoutNanos) {
    this(loop, location, timeoutNanos, new Listener() {});
  }

  public LocationAccess(
      EventLoop loop, BackupLocation location, long timeoutNanos, Listener listener) {
    this.loop = loop;
    this.location = location;
    this.timeoutNanos = timeoutNanos;
    this.listener = listener;
  }

  /** Returns the path or URL of a location, without its secrets. */
  public static String describeLocation(BackupLocation location) {
    BackupLocation.Bucket bucket = location.getBucket();
    return location.hasBucket()
        ? "s3://%s/%s at %s".formatted(bucket.getName(), bucket.getPrefix(), bucket.getEndpoint())
        : location.getDirectory();
  }

  public <T> CompletableFuture<T> runTask(Task<T> task) {
    return new TimedCall<T>().start(task);
  }

  /**
   * Runs a task that only reads. It is repeated while the location is unavailable, until the
   * timeout has passed since its first failure.
   */
  public <T> CompletableFuture<T> runRead(Task<T> task) {
    return runRead(task, Integer.MAX_VALUE);
  }

  private <T> CompletableFuture<T> runRead(Task<T> task, int maxAttemptCount) {
    RepeatedRead<T> read = new RepeatedRead<>(task, maxAttemptCount);
    read.startAttempt();
    return read.result;
  }

  /**
   * {@code file} holds the part's content, followed by {@link BackupRepository#TRAILER_BYTES} of
   * space.
   */
  public CompletableFuture<?> writePart(RunParts run, int partIndex, byte[] file) {
    TimedCall<Boolean> timedCall = new TimedCall<>();
    timedCall.call.setContent(file);
    return timedCall.start(
        repository -> {
          repository.writePart(run, partIndex);
          return true;
        });
  }

  /** Returns the verified content of a part. It is repeated as in {@link #runRead(Task)}. */
  public CompletableFuture<ByteBuffer> readPart(RunParts run, int partIndex, int maxAttemptCount) {
    return runRead(repository -> repository.readPart(run, partIndex), maxAttemptCount);
  }

  private final class RepeatedRead<T> {
    private final Task<T> task;
    private final int maxAttemptCount;
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private int failureCount;
    private long firstFailureNanos;

    RepeatedRead(Task<T> task, int maxAttemptCount) {
      this.task = task;
      this.maxAttemptCount = maxAttemptCount;
    }

    void startAttempt() {
      loop.observe(runTask(task), result::complete, this::handleFailure);
    }

    private void handleFailure(IOException failure) {
      if (++failureCount == 1) {
        firstFailureNanos = loop.getMonotonicNanos();
      }
      if (RpcException.getCode(failure) == Code.UNAVAILABLE
          && failureCount < maxAttemptCount
          && loop.getMonotonicNanos() - firstFailureNanos < timeoutNanos) {
        loop.schedule(RETRY_DELAY_NANOS, this::startAttempt);
      } else {
        result.completeExceptionally(failure);
      }
    }
  }

  private final class TimedCall<T> {
    private volatile long progressNanos = loop.getMonotonicNanos();
    private final LocationCall call =
        new LocationCall(() -> progressNanos = loop.getMonotonicNanos());
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private EventLoop.@Nullable Timer timer;

    CompletableFuture<T> start(Task<T> task) {
      CompletableFuture<T> execution =
          loop.submit(
              Pool.BACKUP,
              () -> {
                try (BackupRepository repository = BackupRepository.open(location, call)) {
                  return task.run(repository);
                }
              });
      checkTimeout(execution);
      loop.observe(
          execution,
          value -> finish(() -> result.complete(value)),
          failure -> finish(() -> result.completeExceptionally(failure)));
      return result;
    }

    private void finish(Runnable completion) {
      if (timer != null) {
        timer.cancel();
        listener.onResponse();
        completion.run();
      }
    }

    private void checkTimeout(CompletableFuture<T> execution) {
      long remainingNanos = timeoutNanos - (loop.getMonotonicNanos() - progressNanos);
      if (remainingNanos > 0) {
        timer = loop.schedule(remainingNanos, () -> checkTimeout(execution));
        return;
      }
      timer = null;
      Runnable abortAction = call.cancel();
      if (location.hasBucket()) {
        loop.observe(loop.submit(Pool.BACKUP, Executors.callable(abortAction)), unused -> {});
      }
      listener.onTimeout(execution.handle((value, failure) -> true));
      result.completeExceptionally(
          new RpcException(
              Code.TIMEOUT,
              "the backup location has not answered for %d ms: %s"
                  .formatted(NANOSECONDS.toMillis(timeoutNanos), describeLocation(location))));
    }
  }
}
