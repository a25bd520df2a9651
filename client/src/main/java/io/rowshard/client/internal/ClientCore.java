package io.rowshard.client.internal;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Ints;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.ClientMetrics;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.FlushException;
import io.rowshard.client.Mutation;
import io.rowshard.client.ReadOptions;
import io.rowshard.client.Row;
import io.rowshard.client.RowPage;
import io.rowshard.client.RowshardException;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.FailureOwner.Batch;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.client.internal.health.HealthMonitor;
import io.rowshard.client.internal.read.PageRequest;
import io.rowshard.client.internal.read.RowReader;
import io.rowshard.client.internal.read.SelectionEncoder;
import io.rowshard.client.internal.routing.Cluster;
import io.rowshard.client.internal.stream.AsyncStreams;
import io.rowshard.client.internal.write.MutationEncoder;
import io.rowshard.client.internal.write.PendingWrite;
import io.rowshard.client.internal.write.UnknownWrite;
import io.rowshard.client.internal.write.WritePipeline;
import io.rowshard.protocol.proto.CellSelection;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A whole client without a blocking call, on an injected event loop and network. {@link
 * RowshardClient} adds only the waiting, so a simulation that drives this class runs the production
 * logic. Construct it on the loop; after that it is thread-safe.
 *
 * <p>Futures complete through the {@link CallbackDispatcher} unless a method says otherwise.
 */
public final class ClientCore {
  private final ClientContext context;
  private final CallbackDispatcher dispatcher;
  private final FailureLog failureLog;
  private final Network network;
  private final List<Address> bootstrapServers;
  private final @Nullable String impersonatedClient;
  private final WritePipeline pipeline;
  private final WriteDeduplicator deduplicator;
  private final Operations operations;
  private final AsyncAdmin admin;
  private final AsyncStreams streams;
  private final Completion<Void> closed = new Completion<>(/* isBarrier= */ true);

  // Replaced by each restart.
  private Cluster cluster;
  private HealthMonitor monitor;
  private RowReader reader;

  private boolean isStopped;
  private EventLoop.@Nullable Timer closeTimer;

  /** The request with the earliest deadline. Guarded by {@link #operations}. */
  private @Nullable CloseRequest closeRequest;

  private record CloseRequest(Duration timeout, long deadlineNanos) {}

  public ClientCore(
      ClientConfig config,
      ClientTuning tuning,
      EventLoop loop,
      Network network,
      CallbackDispatcher dispatcher) {
    this.dispatcher = dispatcher;
    this.network = network;
    bootstrapServers = Address.parseList(config.getBootstrapServers());
    impersonatedClient = config.getImpersonatedClient();
    context =
        new ClientContext(
            loop,
            tuning,
            config.getLinger().toNanos(),
            config.getDeliveryTimeout().toNanos(),
            config.getBufferBytes(),
            config.getOverflowPolicy(),
            config.getStallTimeout().toNanos(),
            new MetricCounters());
    failureLog = new FailureLog(context.counters(), dispatcher, config.getFailureListener());
    cluster = Cluster.create(context, network, bootstrapServers, impersonatedClient);
    monitor = new HealthMonitor(context, cluster);
    pipeline = new WritePipeline(context, cluster, monitor, dispatcher, failureLog);
    deduplicator = new WriteDeduplicator(pipeline.getBuffer(), context.bufferBytes(), failureLog);
    operations = new Operations(context, cluster);
    reader = new RowReader(context, cluster, monitor, operations);
    admin = new AsyncAdmin(context, () -> cluster, operations);
    streams = new AsyncStreams(context, () -> cluster, () -> reader, operations);
  }

  /**
   * Starts a new generation of a {@link SupervisedLoop}. Only the accepted writes and calls are
   * trusted; connections, routes and queues are rebuilt. May itself be interrupted and repeated.
   */
  public void restart(Throwable cause) {
    cluster = cluster.recreate(context, network, bootstrapServers, impersonatedClient);
    monitor = new HealthMonitor(context, cluster);
    reader = new RowReader(context, cluster, monitor, operations);
    context.counters().unhealthyServers = List.of();
    isStopped = false;
    closeTimer = null;
    pipeline.restart(cluster, monitor);
    operations.restart(cluster, cause);
    synchronized (operations) {
      if (closeRequest != null) {
        startClose(closeRequest);
      }
    }
  }

  /**
   * Accepts {@code mutation} even if the buffer is full. The caller must then wait for {@link
   * #whenWritable} before it writes again.
   */
  public CompletableFuture<WriteResult> write(Mutation mutation) {
    return addWrite(failureLog.getThreadOwner(), mutation, true, PendingWrite.NO_EXPIRY);
  }

  /** Returns the monotonic time of the loop. */
  public long getNowNanos() {
    return context.getNowNanos();
  }

  /** Accepts {@code mutation}, or fails it as not applied if the buffer is full. */
  public CompletableFuture<WriteResult> tryWrite(Mutation mutation) {
    return addWrite(failureLog.getThreadOwner(), mutation, false, PendingWrite.NO_EXPIRY);
  }

  /** Returns a future that completes, on the loop, when the buffer is within its capacity. */
  public CompletableFuture<Void> whenWritable() {
    return pipeline.getBuffer().whenWritable();
  }

  /** Like {@link #whenWritable()}, but also waits while writes are ahead of the table's quota. */
  public CompletableFuture<Void> whenWritable(String table) {
    return whenWritableAfter(pipeline.getBuffer().getTableBacklogs().findWait(table));
  }

  /** Like {@link #whenWritable()}, but also waits until {@link #isThrottled} knows the quota. */
  public CompletableFuture<Void> whenWritableOrThrottled(String table) {
    return whenWritableAfter(pipeline.getBuffer().getTableBacklogs().getLookups().findWait(table));
  }

  private CompletableFuture<Void> whenWritableAfter(@Nullable CompletableFuture<Void> tableWait) {
    return tableWait == null ? whenWritable() : tableWait.thenCompose(unused -> whenWritable());
  }

  /** Returns whether the pending writes of {@code table} are at the limit that its quota sets. */
  public boolean isThrottled(String table) {
    return pipeline.getBuffer().getTableBacklogs().describeLimit(table) != null;
  }

  /** Adds to {@link ClientMetrics#getBlockedTimeNanos}. */
  public void recordBlockedTime(long blockedNanos) {
    context.counters().blockedTimeNanos.addAndGet(blockedNanos);
  }

  /**
   * Completes after the futures of all earlier writes, or fails with the {@link FlushException} of
   * the calling thread.
   */
  public CompletableFuture<Void> flush() {
    return flush(failureLog.getThreadOwner());
  }

  /** Like {@link #flush()}, for {@code owner}. A writer's flush waits only for its own writes. */
  public CompletableFuture<Void> flush(FailureOwner owner) {
    return reportAfter(owner, Flush.Kind.ASYNCHRONOUS, () -> flushWithoutReport(owner));
  }

  /** Like {@link #flush(FailureOwner)}, but leaves the failures to a {@link Flush}. */
  public CompletableFuture<Void> flushWithoutReport(FailureOwner owner) {
    synchronized (operations) {
      long sequence = pipeline.getBuffer().getLastSequence();
      long duplicateCount = owner.pendingDuplicates.getAddedCount();
      // Closing flushes too, and covers every write that was accepted.
      return closeRequest != null
          ? closed
          : operations.submitFlush(() -> startFlush(owner, sequence, duplicateCount), dispatcher);
    }
  }

  public FailureLog getFailureLog() {
    return failureLog;
  }

  private CompletableFuture<Void> reportAfter(
      FailureOwner owner, Flush.Kind kind, Supplier<CompletableFuture<Void>> outcomes) {
    Flush flush = failureLog.startFlush(owner, kind);
    try {
      return new AsyncFlush(flush, failureLog, dispatcher).reportAfter(outcomes.get());
    } catch (RuntimeException | Error e) {
      flush.cancel();
      throw e;
    }
  }

  public CompletableFuture<Optional<Row>> get(String table, byte[] rowKey) {
    return get(table, rowKey, ReadOptions.DEFAULT);
  }

  public CompletableFuture<Optional<Row>> get(String table, byte[] rowKey, ReadOptions options) {
    return operations.submit(prepareGet(table, rowKey, options), dispatcher);
  }

  /** Like {@link #get}, but completes on the loop: for a caller that only waits for the future. */
  public CompletableFuture<Optional<Row>> getOnLoop(
      String table, byte[] rowKey, ReadOptions options) {
    return operations.submit(prepareGet(table, rowKey, options));
  }

  public CompletableFuture<List<Optional<Row>>> getAll(
      String table, List<byte[]> rowKeys, ReadOptions options) {
    return operations.submit(prepareGetAll(table, rowKeys, options), dispatcher);
  }

  /** Like {@link #getAll}, but completes on the loop. */
  public CompletableFuture<List<Optional<Row>>> getAllOnLoop(
      String table, List<byte[]> rowKeys, ReadOptions options) {
    return operations.submit(prepareGetAll(table, rowKeys, options));
  }

  /** Reads the first rows of {@code [startKey, endKey)} that lie in one range. */
  public CompletableFuture<RowPage> scanPage(
      String table, byte[] startKey, byte[] endKey, int rowLimit) {
    checkArgument(rowLimit > 0, "rowLimit=%s must be positive", rowLimit);
    return scanPage(table, startKey, endKey, ReadOptions.DEFAULT.withRowLimit(rowLimit));
  }

  public CompletableFuture<RowPage> scanPage(
      String table, byte[] startKey, byte[] endKey, ReadOptions options) {
    return operations.submit(
        prepareScan(
            table,
            startKey,
            endKey,
            options,
            Integer.MAX_VALUE,
            0,
            operations.computeDeadlineNanos()),
        dispatcher);
  }

  /**
   * Like {@link #scanPage}, but completes on the loop, and its timeout counts from {@code
   * startNanos} of {@link #getNowNanos}. See {@link PageRequest}.
   */
  public CompletableFuture<RowPage> scanPageOnLoop(
      String table,
      byte[] startKey,
      byte[] endKey,
      ReadOptions options,
      int byteLimit,
      long scanId,
      long startNanos) {
    long deadlineNanos = startNanos + context.deliveryTimeoutNanos();
    return operations.submit(
        prepareScan(table, startKey, endKey, options, byteLimit, scanId, deadlineNanos));
  }

  public CompletableFuture<WriteStatus> resolve(WriteException failure) {
    if (!(failure.getNonce() instanceof UnknownWrite unknown)) {
      return CompletableFuture.completedFuture(failure.getStatus());
    }
    checkArgument(
        pipeline.isOwnerOf(unknown),
        "resolve needs the client that made the %s",
        failure.getMutation());
    return operations.submit(() -> pipeline.resolve(unknown, failure.getMutation()), dispatcher);
  }

  public AsyncAdmin getAdmin() {
    return admin;
  }

  public AsyncStreams getStreams() {
    return streams;
  }

  public ClientMetrics getMetrics() {
    return context.counters();
  }

  /**
   * Refuses new work, waits up to {@code timeout} for pending writes, fails the rest and closes the
   * connections. The future reports the unacknowledged failures of all threads.
   */
  public CompletableFuture<Void> close(Duration timeout) {
    return reportAfter(
        failureLog.getThreadOwner(), Flush.Kind.CLOSE, () -> closeWithoutReport(timeout));
  }

  /** Like {@link #close}, but leaves the failures as {@link #flushWithoutReport} does. */
  public CompletableFuture<Void> closeWithoutReport(Duration timeout) {
    checkArgument(!timeout.isNegative(), "timeout=%s must not be negative", timeout);
    long timeoutNanos = Math.min(NANOSECONDS.convert(timeout), 2 * context.deliveryTimeoutNanos());
    CloseRequest request = new CloseRequest(timeout, context.getNowNanos() + timeoutNanos);
    pipeline.getBuffer().close();
    synchronized (operations) {
      if (closeRequest == null || request.deadlineNanos() < closeRequest.deadlineNanos()) {
        operations.close();
        context.loop().execute(() -> startClose(request));
        closeRequest = request; // Last, so that a call that has thrown can be repeated.
      }
    }
    return closed;
  }

  private void startClose(CloseRequest request) {
    if (isStopped) {
      return;
    }
    if (closeTimer != null) {
      closeTimer.cancel();
    }
    EventLoop loop = context.loop();
    EventLoop.Timer timer =
        loop.schedule(
            Math.max(0, request.deadlineNanos() - context.getNowNanos()),
            () -> stop(request.timeout()));
    closeTimer = timer;
    pipeline.flushForClose(
        () -> {
          if (!isStopped) {
            timer.cancel();
            loop.execute(() -> stop(request.timeout()));
          }
        });
  }

  private void stop(Duration timeout) {
    if (isStopped) {
      return;
    }
    isStopped = true;
    pipeline.close("the client was closed with timeout=" + timeout);
    operations.stop();
    monitor.close();
    cluster.locator().close();
    cluster.channels().disconnectAll();
    dispatcher.dispatch(closed, null, null);
  }

  /**
   * Like {@link #write} if {@code mayExceedCapacity}, and otherwise like {@link #tryWrite}. The
   * write also times out when {@link #getNowNanos} reaches {@code expiryNanos}.
   */
  public CompletableFuture<WriteResult> addWrite(
      FailureOwner owner, Mutation mutation, boolean mayExceedCapacity, long expiryNanos) {
    requireNonNull(mutation, "mutation");
    Batch batch = failureLog.getOpenBatch(owner);
    if (owner.isClosed) {
      return deduplicator.refuseWrite(
          mutation, batch, ErrorCode.CLIENT_CLOSED, "the writer is closed");
    }
    PendingWrite write;
    try {
      write = MutationEncoder.encode(mutation);
    } catch (IllegalArgumentException e) {
      return deduplicator.refuseWrite(
          mutation, batch, ErrorCode.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
    }
    write.callerExpiryNanos = expiryNanos;
    write.batch = batch;
    return deduplicator.submitWrite(write, batch, mutation, mayExceedCapacity);
  }

  private CompletableFuture<Void> startFlush(
      FailureOwner owner, long sequence, long duplicateCount) {
    CompletableFuture<Void> flushed = new CompletableFuture<>();
    pipeline.flush(
        sequence,
        owner.pendingWrites,
        () -> owner.pendingDuplicates.addFlush(duplicateCount, () -> flushed.complete(null)));
    return flushed;
  }

  private Supplier<CompletableFuture<Optional<Row>>> prepareGet(
      String table, byte[] rowKey, ReadOptions options) {
    byte[] key = rowKey.clone();
    long deadlineNanos = operations.computeDeadlineNanos();
    return prepareRead(
        "get",
        table,
        List.of(key),
        options,
        selection -> reader.get(table, key, selection, deadlineNanos));
  }

  private Supplier<CompletableFuture<List<Optional<Row>>>> prepareGetAll(
      String table, List<byte[]> rowKeys, ReadOptions options) {
    List<byte[]> keys = rowKeys.stream().map(byte[]::clone).toList();
    long deadlineNanos = operations.computeDeadlineNanos();
    return prepareRead(
        "getAll",
        table,
        keys,
        options,
        selection -> reader.getAll(table, keys, selection, deadlineNanos));
  }

  private Supplier<CompletableFuture<RowPage>> prepareScan(
      String table,
      byte[] startKey,
      byte[] endKey,
      ReadOptions options,
      int byteLimit,
      long scanId,
      long deadlineNanos) {
    byte[] start = startKey.clone();
    byte[] end = endKey.clone();
    int rowLimit = Ints.saturatedCast(options.getRowLimit());
    if (rowLimit == 0) {
      return () -> CompletableFuture.completedFuture(new RowPage(List.of(), null));
    }
    var exclusions = SelectionEncoder.encodeExclusions(options);
    return prepareRead(
        "scan",
        table,
        List.of(),
        options,
        selection ->
            reader.scanPage(
                new PageRequest(
                    table,
                    start,
                    end,
                    selection,
                    exclusions,
                    options.isReversed(),
                    rowLimit,
                    byteLimit,
                    scanId),
                deadlineNanos));
  }

  /** Validates and encodes on the calling thread, and returns the task for the loop. */
  private <T> Supplier<CompletableFuture<T>> prepareRead(
      String verb,
      String table,
      List<byte[]> rowKeys,
      ReadOptions options,
      Function<CellSelection, CompletableFuture<T>> read) {
    requireNonNull(table, "table");
    CellSelection selection;
    try {
      rowKeys.forEach(MutationEncoder::checkRowKey);
      selection = SelectionEncoder.encode(options);
    } catch (IllegalArgumentException e) {
      String message = verb + " of table=" + table + ": " + e.getMessage();
      return () ->
          CompletableFuture.failedFuture(
              new RowshardException(ErrorCode.INVALID_ARGUMENT, message));
    }
    return () -> read.apply(selection);
  }
}
