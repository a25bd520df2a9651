package io.rowshard.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.client.internal.CallbackDispatcher;
import io.rowshard.client.internal.ClassInitializer;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.client.internal.FailureOwner;
import io.rowshard.client.internal.Flush;
import io.rowshard.client.internal.SupervisedLoop;
import io.rowshard.client.internal.SupervisedNetwork;
import io.rowshard.client.internal.stream.Cursors;
import io.rowshard.client.internal.write.PendingWrite;
import io.rowshard.runtime.Network;
import io.rowshard.runtime.TlsCredentials;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A client of one cluster, with one buffer, one session and one write order. Thread-safe.
 *
 * <pre>{@code
 * try (RowshardClient client = RowshardClient.connect("127.0.0.1:7400");
 *     RowWriter writer = client.createWriter()) {
 *   writer.write(new Put("telemetry", key).add("speed", value));
 *   writer.write(new Increment("billing", key).add("events", 1));
 *   writer.flush();
 * }
 * }</pre>
 *
 * <p>Callbacks of the returned futures never run on an I/O thread. They may block, and may call any
 * method of this client. Cancelling a future does not cancel its operation.
 *
 * <p>Known issue: while 255 callbacks are blocked, {@code flush}, {@code resolve}, {@code close}
 * and a wait for {@code flushAsync} in another callback throw {@code RESOURCE_EXHAUSTED}, and an
 * indirect wait, as for {@code allOf}, deadlocks unless it is for writes and reads that callbacks
 * started.
 */
public final class RowshardClient implements AutoCloseable {
  /** Bounds the deletes that {@link #deletePrefix} issues after one has failed. */
  private static final int DELETES_PER_FLUSH = 50_000;

  private final ClientConfig config;
  private final ClientResources resources;
  private final CallbackDispatcher dispatcher;
  private final ClientCore core;
  private final BlockingWrites writes;
  private final Admin admin;
  private final SupervisedLoop loop;
  private final Consumer<Throwable> restartListener;

  private RowshardClient(
      ClientConfig config, ClientResources resources, @Nullable TlsCredentials credentials)
      throws IOException {
    this.config = config;
    this.resources = resources;
    ClientResources.IoThread thread = resources.chooseThread();
    loop = thread.loop;
    dispatcher = thread.dispatcher;
    Network network = new SupervisedNetwork(loop, thread.runtime.createNetwork(credentials));
    core =
        thread.runtime.call(
            () -> {
              ClassInitializer.initializeClasses();
              return new ClientCore(
                  config, ClientTuning.defaults(), thread.loop, network, thread.dispatcher);
            });
    restartListener = core::restart;
    writes = new BlockingWrites(core, dispatcher, config.getDeliveryTimeout());
    admin = new BlockingAdmin(core.getAdmin(), new SchemaMigration(this));
    resources.addClient(core);
    loop.addRestartListener(restartListener);
  }

  /** Creates a client with default settings for {@code "host:port,host:port"}: any servers. */
  public static RowshardClient connect(String bootstrapServers) {
    return connect(ClientConfig.builder().bootstrapServers(bootstrapServers).build());
  }

  /** Creates a client. It opens connections on demand, so the cluster need not be up yet. */
  public static RowshardClient connect(ClientConfig config) {
    TlsSettings tls = config.getTls();
    ClientResources shared = config.getResources();
    try {
      TlsCredentials credentials =
          tls == null
              ? null
              : TlsCredentials.load(
                  tls.authorityCertificate(), tls.certificate(), tls.privateKey());
      return new RowshardClient(
          config, shared == null ? ClientResources.create(1) : shared, credentials);
    } catch (IOException e) {
      throw new RowshardException(
          ErrorCode.INVALID_ARGUMENT, "cannot load the TLS files: " + e.getMessage(), e);
    }
  }

  /**
   * Returns a new writer, which owns the failures of its writes. It is cheap, and opens nothing.
   */
  public RowWriter createWriter() {
    return new RowWriter(writes, core.getFailureLog());
  }

  /**
   * Like {@link RowWriter#write}, but a failure belongs to the calling thread; see {@link #flush}.
   */
  public CompletableFuture<WriteResult> write(Mutation mutation) {
    return writes.write(getThreadOwner(), mutation, PendingWrite.NO_EXPIRY);
  }

  /**
   * For the HBase adapter: like {@link #write}, but the write also times out, and this method stops
   * blocking, when {@link System#nanoTime} reaches {@code deadlineNanos}.
   */
  public CompletableFuture<WriteResult> writeWithDeadline(Mutation mutation, long deadlineNanos) {
    return writes.write(getThreadOwner(), mutation, writes.convertDeadline(deadlineNanos));
  }

  /** Like {@link #write}, but never blocks: with a full buffer the write fails as not applied. */
  public CompletableFuture<WriteResult> tryWrite(Mutation mutation) {
    return writes.tryWrite(getThreadOwner(), mutation);
  }

  /**
   * For the gateway: returns the key history of {@code table} by the cached map, or the default if
   * there is no such table. The map is fetched first if it lacks the table, or {@code mustRefresh}.
   */
  public KeyHistory findKeyHistory(String table, boolean mustRefresh) {
    return Blocking.awaitRead(core.getAdmin().findKeyHistory(table, mustRefresh));
  }

  /** Returns whether the quota of {@code table} would now block a {@link #write} to it. */
  public boolean isThrottled(String table) {
    return core.isThrottled(table);
  }

  /**
   * Sends all earlier writes at once, and waits until their futures are done.
   *
   * <p>A normal return proves that every {@link #write} of this thread since its previous flush is
   * saved. It proves nothing about a {@link RowWriter}. An interrupted flush releases no failure.
   *
   * @throws FlushException for the calling thread's failures that were neither thrown to it nor
   *     dismissed, and for other threads' failures that no flush has reported. If a task of a
   *     {@code ForkJoinPool} has flushed inside a wait of this thread, its failures are thrown
   *     again.
   */
  public void flush() {
    writes.flush(getThreadOwner(), Flush.Kind.BLOCKING);
  }

  /**
   * Like {@link RowWriter#flushAsync}, for the calling thread's writes and for other threads'
   * failures that no flush has reported.
   */
  public CompletableFuture<Void> flushAsync() {
    return writes.flushAsync(getThreadOwner());
  }

  /** Like {@link RowWriter#dismissFailures}, for a flush of any thread or writer of this client. */
  public void dismissFailures(FlushException handled) {
    core.getFailureLog().dismissFailures(handled);
  }

  /**
   * Deletes each row whose key starts with {@code prefix} and that was saved before this call, and
   * returns their number. This is a scan and a {@link Delete} for each row. It is not atomic, and
   * is safe to repeat. {@link Admin#purgeTable} then removes the rows from all files.
   *
   * @throws IllegalArgumentException if {@code prefix} is empty
   * @throws FlushException if a delete fails
   */
  public long deletePrefix(String table, byte[] prefix) {
    checkArgument(
        prefix.length > 0, "prefix is empty, which would delete all rows of table %s", table);
    ReadOptions options = ReadOptions.DEFAULT.withKeysOnly().withColumnLimit(1);
    long rowCount = 0;
    try (RowScanner rows = scan(table, prefix, RowKeys.getPrefixEnd(prefix), options);
        RowWriter writer = createWriter()) {
      for (Row row : rows) {
        var unused = writer.write(new Delete(table, row.getKey()));
        if (++rowCount % DELETES_PER_FLUSH == 0) {
          writer.flush();
        }
      }
    }
    return rowCount;
  }

  /** Reads a row, linearizably: it reflects every write that was saved before this call. */
  public Optional<Row> get(String table, byte[] rowKey) {
    return get(table, rowKey, ReadOptions.DEFAULT);
  }

  /** Reads the selected cells of a row. The result is empty if it has none. */
  public Optional<Row> get(String table, byte[] rowKey, ReadOptions options) {
    return Blocking.awaitRead(core.getOnLoop(table, rowKey, options));
  }

  /** Like {@link #get}, without waiting. */
  public CompletableFuture<Optional<Row>> getAsync(String table, byte[] rowKey) {
    return core.get(table, rowKey);
  }

  /** Like {@link #get(String, byte[], ReadOptions)}, without waiting. */
  public CompletableFuture<Optional<Row>> getAsync(
      String table, byte[] rowKey, ReadOptions options) {
    return core.get(table, rowKey, options);
  }

  /**
   * Reads rows with one request per server, and returns them in the order of {@code rowKeys}. Each
   * is linearizable, but together they are not a snapshot. If one fails, the whole call does.
   */
  public List<Optional<Row>> getAll(String table, List<byte[]> rowKeys, ReadOptions options) {
    return Blocking.await(core.getAllOnLoop(table, rowKeys, options));
  }

  /** Like {@link #getAll}, without waiting. */
  public CompletableFuture<List<Optional<Row>>> getAllAsync(
      String table, List<byte[]> rowKeys, ReadOptions options) {
    return core.getAll(table, rowKeys, options);
  }

  /** Scans {@code [startKey, endKey)}. An empty array means unbounded. */
  public RowScanner scan(String table, byte[] startKey, byte[] endKey) {
    return scan(table, startKey, endKey, ReadOptions.DEFAULT);
  }

  /** Scans the first {@code rowLimit} rows of {@code [startKey, endKey)}. */
  public RowScanner scan(String table, byte[] startKey, byte[] endKey, long rowLimit) {
    return scan(table, startKey, endKey, ReadOptions.DEFAULT.withRowLimit(rowLimit));
  }

  /** Scans the rows of {@code [startKey, endKey)} that have a selected cell. */
  public RowScanner scan(String table, byte[] startKey, byte[] endKey, ReadOptions options) {
    return new PagedScanner(core, table, startKey, endKey, options, config.getDeliveryTimeout());
  }

  /**
   * Reads one page of {@code [startKey, endKey)}, with at most {@code rowLimit} rows. A page also
   * ends at a range's end and at a size limit; continue from {@link RowPage#nextStartKey}.
   */
  public CompletableFuture<RowPage> scanPageAsync(
      String table, byte[] startKey, byte[] endKey, int rowLimit) {
    return core.scanPage(table, startKey, endKey, rowLimit);
  }

  /**
   * Like {@link #scanPageAsync(String, byte[], byte[], int)}; the row limit is that of the page.
   */
  public CompletableFuture<RowPage> scanPageAsync(
      String table, byte[] startKey, byte[] endKey, ReadOptions options) {
    return core.scanPage(table, startKey, endKey, options);
  }

  /**
   * Determines the outcome of a write of this client whose status is {@link WriteStatus#UNKNOWN}.
   * This works for at least 10 minutes after the failure and for this client's latest 1,048,576
   * unknown writes, unless the server evicts the outcome for lack of memory.
   *
   * @return {@code SAVED} or {@code NOT_APPLIED}, both final; or {@code UNKNOWN} for an
   *     unconditional put or delete of a row or named columns, an expired outcome, a write that may
   *     have reached a dropped table, or a range that is still unreachable
   */
  public WriteStatus resolve(WriteException failure) {
    dispatcher.checkCanAwaitCompletion();
    return Blocking.await(core.resolve(failure));
  }

  /** Like {@link #resolve}, without waiting. */
  public CompletableFuture<WriteStatus> resolveAsync(WriteException failure) {
    return core.resolve(failure);
  }

  /**
   * Returns a cursor for all keys of a table with a {@linkplain Admin#enableChangeStream change
   * stream}. Reading needs the table's read grant.
   */
  public ChangeCursor createChangeCursor(String table, StartPosition start) {
    return new ChangeCursor(Blocking.awaitRead(core.getStreams().createCursor(table, start)));
  }

  /**
   * Waits until the standby of {@code table} has every write that was saved before this call, which
   * takes about two seconds. A worker that calls {@link #flush} and then this before each
   * checkpoint can replay from that checkpoint after a promotion. It needs the grant {@code write}.
   *
   * @throws RowshardException with {@code TIMEOUT} after the delivery timeout, {@code
   *     INVALID_ARGUMENT} unless the table is a primary, or {@code TABLE_NOT_FOUND} if it has been
   *     dropped or replaced, as by a rejoin, since this client's first saved write to it, or its
   *     first such call
   */
  public void waitUntilStandbyApplied(String table) {
    Blocking.await(core.getAdmin().getReplications().waitUntilStandbyApplied(table));
  }

  /**
   * Divides the keys of {@code cursor} among consumers, with about the same number of ranges in
   * each part. There are fewer than {@code consumerCount} parts if it covers fewer ranges.
   */
  public List<ChangeCursor> splitChangeCursor(ChangeCursor cursor, int consumerCount) {
    return Blocking.awaitRead(core.getStreams().splitCursor(cursor.getRecord(), consumerCount))
        .stream()
        .map(ChangeCursor::new)
        .toList();
  }

  /**
   * Joins cursors, each of whose keys keeps its position.
   *
   * @throws IllegalArgumentException if they share a key, or belong to different streams
   */
  public ChangeCursor mergeChangeCursors(List<ChangeCursor> cursors) {
    return new ChangeCursor(
        Cursors.mergeCursors(cursors.stream().map(ChangeCursor::getRecord).toList()));
  }

  /** Returns a reader of the changes after {@code cursor}, which fails at a gap. */
  public ChangeReader openChangeReader(ChangeCursor cursor) {
    return openChangeReader(cursor, ExpiryPolicy.FAIL);
  }

  /**
   * Returns a reader of the changes after {@code cursor}. It sends nothing before its first poll.
   */
  public ChangeReader openChangeReader(ChangeCursor cursor, ExpiryPolicy policy) {
    return new ChangeReader(core.getStreams().createReader(policy), cursor);
  }

  public Admin admin() {
    return admin;
  }

  /** For the HBase adapter, not for applications. */
  public SchemaAdmin getSchemaAdmin() {
    return new SchemaAdmin(core.getAdmin(), dispatcher);
  }

  /** Returns a live view of this client's counters, which stays readable after closing. */
  public ClientMetrics getMetrics() {
    return core.getMetrics();
  }

  /**
   * Flushes, then releases the connections and this client's own thread.
   *
   * @throws FlushException like {@link #flush}, and for every failure of this client or its writers
   *     that no blocking flush has thrown and {@code dismissFailures} has not taken
   */
  @Override
  public void close() {
    close(config.getDeliveryTimeout());
  }

  /**
   * Like {@link #close()}, but writes still pending after {@code timeout} fail with their status.
   */
  public void close(Duration timeout) {
    dispatcher.checkCanAwaitCompletion();
    // If this throws an OutOfMemoryError, the pending writes still need the I/O thread.
    Blocking.awaitUninterruptibly(core.closeWithoutReport(timeout));
    try {
      writes.throwCloseFailures();
    } finally {
      loop.removeRestartListener(restartListener);
      resources.removeClient(core);
      if (config.getResources() == null) {
        resources.close();
      }
    }
  }

  private FailureOwner getThreadOwner() {
    return core.getFailureLog().getThreadOwner();
  }
}
