package io.rowshard.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.protocol.proto.BackupLocation;
import io.rowshard.protocol.proto.BackupManifest;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Directs servers to copy runs, in passes. Each pass finds out what its target still lacks, so a
 * retry after any fault is the same as a new job that resumes an interrupted one. Confined to the
 * event loop.
 */
public abstract sealed class TransferJob permits BackupJob, RestoreJob {
  /** A server refuses more, which bounds its heap for parts. */
  public static final int MAX_TRANSFERS_PER_SERVER = 8;

  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(500);

  final ClusterCalls cluster;
  final EventLoop loop;
  final BackupLocation location;
  private final CompletableFuture<BackupSummary> result = new CompletableFuture<>();
  private final Set<Integer> failedServerIds = new HashSet<>();
  private ProgressListener listener = (completed, total) -> {};
  private int transfersPerServer;
  private long timeoutNanos;
  private long totalBytes;
  private long completedBytes;
  private long copiedBytes;
  private long maxCompletedBytes;
  private long lastProgressNanos;

  /** The audit log shows {@code description}, followed by the location. */
  TransferJob(ClusterCalls cluster, BackupLocation location, String description) {
    cluster.setJobDescription(description + " " + LocationAccess.describeLocation(location));
    this.cluster = cluster;
    this.location = location;
    loop = cluster.getLoop();
  }

  /** Starts the job. It fails once its retries have made no progress for {@code timeout}. */
  public final CompletableFuture<BackupSummary> start(
      int transfersPerServer, Duration timeout, ProgressListener listener) {
    checkArgument(
        transfersPerServer >= 1 && transfersPerServer <= MAX_TRANSFERS_PER_SERVER,
        "transfers per server must be from 1 to %s, but is %s",
        MAX_TRANSFERS_PER_SERVER,
        transfersPerServer);
    this.transfersPerServer = transfersPerServer;
    this.listener = listener;
    lastProgressNanos = loop.getMonotonicNanos();
    timeoutNanos = NANOSECONDS.convert(timeout);
    cluster.limitCallTimeout(timeoutNanos);
    runPasses();
    return result;
  }

  abstract CompletableFuture<BackupManifest> runPass();

  private void runPasses() {
    loop.observe(
        runPass(),
        manifest -> result.complete(BackupSummary.summarizeManifest(manifest, copiedBytes)),
        failure -> {
          if (isTransient(failure) && !hasTimedOut(lastProgressNanos)) {
            loop.schedule(RETRY_DELAY_NANOS, this::runPasses);
          } else {
            loop.observe(
                cluster.reportFailure(failure),
                response -> result.completeExceptionally(failure),
                reportError -> result.completeExceptionally(failure));
          }
        });
  }

  final <T> CompletableFuture<T> accessLocation(LocationAccess.Task<T> task) {
    return new LocationAccess(loop, location, timeoutNanos).runTask(task);
  }

  final long getTimeoutMillis() {
    return NANOSECONDS.toMillis(timeoutNanos);
  }

  final boolean hasTimedOut(long progressNanos) {
    return loop.getMonotonicNanos() - progressNanos >= timeoutNanos;
  }

  /** Returns the live servers that have not failed a task, or all of them if each has. */
  final CompletableFuture<List<ServerInfo>> listUsableServers() {
    return cluster
        .listLiveServers()
        .thenApply(
            servers -> {
              if (servers.stream()
                  .map(ServerInfo::getServerId)
                  .allMatch(failedServerIds::contains)) {
                failedServerIds.clear();
              }
              return servers.stream()
                  .filter(server -> !failedServerIds.contains(server.getServerId()))
                  .toList();
            });
  }

  private static boolean isTransient(IOException failure) {
    return failure instanceof RpcException rpcFailure
        && switch (rpcFailure.getCode()) {
          case TIMEOUT,
              DISCONNECTED,
              UNREACHABLE,
              CONNECTION_REFUSED,
              UNAVAILABLE,
              WRONG_OWNER,
              IO_ERROR,
              OVERLOADED ->
              true;
          default -> false;
        };
  }

  final void resetProgress(long totalBytes, long missingBytes) {
    this.totalBytes = totalBytes;
    completedBytes = totalBytes - missingBytes;
    addProgress(0);
  }

  /** {@code byteCount} is negative for work that a failure has undone. */
  final void addProgress(long byteCount) {
    copiedBytes += byteCount;
    completedBytes += byteCount;
    if (completedBytes > maxCompletedBytes) {
      maxCompletedBytes = completedBytes;
      lastProgressNanos = loop.getMonotonicNanos();
    }
    listener.onProgress(completedBytes, totalBytes);
  }

  /**
   * Empties the queues of {@code servers}, with a few workers for each. A transient failure stops
   * one worker, and fails the result after the others have ended. Any other ends the job.
   */
  final <T> CompletableFuture<Void> runTasks(
      List<ServerInfo> servers,
      Function<ServerInfo, Queue<T>> queues,
      BiFunction<ServerInfo, T, CompletableFuture<?>> executor) {
    List<CompletableFuture<Void>> workers = new ArrayList<>();
    for (int index = 0; index < transfersPerServer; index++) {
      for (ServerInfo server : servers) {
        CompletableFuture<Void> worker = new CompletableFuture<>();
        workers.add(
            worker.whenComplete(
                (unused, failure) -> {
                  if (failure != null) {
                    failedServerIds.add(server.getServerId());
                  }
                }));
        runWorker(queues.apply(server), task -> executor.apply(server, task), worker);
      }
    }
    return CompletableFuture.allOf(workers.toArray(CompletableFuture<?>[]::new));
  }

  private <T> void runWorker(
      Queue<T> queue, Function<T, CompletableFuture<?>> executor, CompletableFuture<Void> worker) {
    if (queue.isEmpty() || result.isDone()) {
      worker.complete(null);
      return;
    }
    loop.observe(
        executor.apply(queue.remove()),
        unused -> runWorker(queue, executor, worker),
        failure -> {
          if (isTransient(failure)) {
            worker.completeExceptionally(failure);
          } else {
            result.completeExceptionally(failure);
          }
        });
  }
}
