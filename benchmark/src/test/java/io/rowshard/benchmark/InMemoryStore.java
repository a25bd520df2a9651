package io.rowshard.benchmark;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.rowshard.benchmark.backend.Backend;
import io.rowshard.benchmark.backend.BackendClient;
import io.rowshard.benchmark.backend.ClientSettings;
import io.rowshard.benchmark.backend.NodeCounters;
import io.rowshard.benchmark.backend.Outcome;
import io.rowshard.benchmark.backend.RequestCounts;
import io.rowshard.benchmark.backend.WriteFailure;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A correct store in memory, with an optional defect, for testing the benchmark itself. */
final class InMemoryStore implements Backend, BackendClient {
  static final String FIRST_SERVER = "first:1";
  static final String SECOND_SERVER = "second:1";

  /** What happens to one in 50 writes to the benchmark's three tables. */
  enum Behavior {
    CORRECT,
    /** Writes fail with each valid combination of outcome and effect. */
    CONSISTENT_FAILURES,
    /** Every write to the first server is refused. */
    FIRST_SERVER_REFUSES,
    /** One in 50 gets of the table of puts fails. */
    FAILING_GETS,
    LOST_WRITE,
    DOUBLED_WRITE,
    APPLIED_BUT_REFUSED,
    CORRUPT_VALUE,
    REORDERED_APPEND
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record MapRow(byte[] key, SortedMap<byte[], byte[]> cells) implements StoredRow {
    @Override
    public byte[] getKey() {
      return key;
    }

    @Override
    public int getColumnCount() {
      return cells.size();
    }

    @Override
    public byte[] getValue(byte[] column) {
      return cells.get(column);
    }
  }

  private final Map<String, NavigableMap<byte[], MapRow>> tables = new HashMap<>();
  private final Behavior behavior;
  private final String affectedTableSuffix;
  private long writeCount;
  private long affectedCount;
  private long getCount;

  InMemoryStore(Behavior behavior, String affectedTableSuffix) {
    this.behavior = behavior;
    this.affectedTableSuffix = affectedTableSuffix;
  }

  synchronized void deleteLastRow(String table) {
    tables.get(table).pollLastEntry();
  }

  @Override
  public String getName() {
    return "memory";
  }

  @Override
  public int getServerCount() {
    return 2;
  }

  @Override
  public synchronized void createTableIfAbsent(
      String table, List<byte[]> splitKeys, Duration timeToLive) {
    tables.putIfAbsent(table, new TreeMap<>(Arrays::compareUnsigned));
  }

  @Override
  public List<RangeOwner> listRanges(String table) {
    return List.of(
        new RangeOwner(new byte[0], FIRST_SERVER),
        new RangeOwner(new byte[] {(byte) 0x80}, SECOND_SERVER));
  }

  @Override
  public void flushTable(String table) {}

  @Override
  public synchronized List<NodeSample> sampleNodes() {
    return List.of(
        new NodeSample(FIRST_SERVER, 1, new NodeCounters(writeCount, 0, 0, writeCount, 0)));
  }

  @Override
  public BackendClient connect(ClientSettings settings) {
    return this;
  }

  @Override
  public synchronized RequestCounts getRequestCounts() {
    return new RequestCounts(writeCount, 0, 0);
  }

  @Override
  public void close() {}

  @Override
  public void loadLocations(String table) {}

  @Override
  public void put(
      String table, byte[] key, byte[][] columns, byte[][] values, WriteCallback callback) {
    write(
        table,
        key,
        callback,
        (cells, affected) -> {
          for (int index = 0; index < values.length; index++) {
            cells.put(columns[index], corruptIfAffected(values[index], affected));
          }
          return 0L;
        });
  }

  @Override
  public void increment(
      String table,
      byte[] key,
      byte[] column,
      long delta,
      byte[] idempotencyKey,
      WriteCallback callback) {
    write(
        table,
        key,
        callback,
        (cells, affected) -> {
          long value = Longs.fromByteArray(cells.getOrDefault(column, new byte[8])) + delta;
          cells.put(column, Longs.toByteArray(value));
          return value;
        });
  }

  @Override
  public void append(
      String table,
      byte[] key,
      byte[] column,
      byte[] suffix,
      byte[] idempotencyKey,
      WriteCallback callback) {
    write(
        table,
        key,
        callback,
        (cells, affected) -> {
          boolean prepend = affected && behavior == Behavior.REORDERED_APPEND;
          cells.merge(
              column,
              corruptIfAffected(suffix, affected),
              (stored, added) ->
                  prepend ? Bytes.concat(added, stored) : Bytes.concat(stored, added));
          return 0L;
        });
  }

  @Override
  public synchronized CompletableFuture<Optional<StoredRow>> get(String table, byte[] key) {
    if (behavior == Behavior.FAILING_GETS && table.endsWith("_telemetry") && ++getCount % 50 == 0) {
      return CompletableFuture.failedFuture(new IllegalStateException("injected"));
    }
    return CompletableFuture.completedFuture(Optional.ofNullable(tables.get(table).get(key)));
  }

  @Override
  public synchronized void scan(
      String table, byte[] startKey, byte[] endKey, long rowLimit, Consumer<StoredRow> consumer) {
    tables.get(table).tailMap(startKey, true).values().stream()
        .takeWhile(row -> endKey.length == 0 || Arrays.compareUnsigned(row.key(), endKey) < 0)
        .limit(rowLimit)
        .forEach(consumer);
  }

  private byte[] corruptIfAffected(byte[] value, boolean affected) {
    byte[] copy = value.clone();
    if (affected && behavior == Behavior.CORRUPT_VALUE) {
      copy[copy.length - 1] ^= 1;
    }
    return copy;
  }

  private synchronized void write(
      String table,
      byte[] key,
      WriteCallback callback,
      BiFunction<SortedMap<byte[], byte[]>, Boolean, Long> mutation) {
    writeCount++;
    boolean eligible = !table.endsWith("_runs") && table.endsWith(affectedTableSuffix);
    boolean affected =
        eligible
            && (behavior == Behavior.FIRST_SERVER_REFUSES
                ? key[0] >= 0
                : ++affectedCount % 50 == 0);
    LongSupplier apply =
        () -> {
          SortedMap<byte[], byte[]> cells = new TreeMap<>(Arrays::compareUnsigned);
          MapRow stored = tables.get(table).get(key);
          if (stored != null) {
            cells.putAll(stored.cells());
          }
          tables.get(table).put(key, new MapRow(key, cells));
          return mutation.apply(cells, affected);
        };
    switch (affected ? behavior : Behavior.CORRECT) {
      case CORRECT, FAILING_GETS, CORRUPT_VALUE, REORDERED_APPEND ->
          callback.onSaved(apply.getAsLong());
      case FIRST_SERVER_REFUSES -> fail(callback, Outcome.NOT_APPLIED, Outcome.NOT_APPLIED);
      case LOST_WRITE -> {
        MapRow previous = tables.get(table).get(key);
        callback.onSaved(apply.getAsLong());
        tables.get(table).compute(key, (unusedKey, unusedRow) -> previous);
      }
      case DOUBLED_WRITE -> {
        var unused = apply.getAsLong();
        callback.onSaved(apply.getAsLong());
      }
      case APPLIED_BUT_REFUSED -> {
        var unused = apply.getAsLong();
        fail(callback, Outcome.NOT_APPLIED, Outcome.NOT_APPLIED);
      }
      case CONSISTENT_FAILURES -> {
        long variant = affectedCount / 50 % 5;
        if (variant >= 3) {
          var unused = apply.getAsLong();
        }
        Outcome resolved =
            variant == 1 ? Outcome.NOT_APPLIED : variant == 4 ? Outcome.SAVED : Outcome.UNKNOWN;
        fail(callback, variant == 0 ? Outcome.NOT_APPLIED : Outcome.UNKNOWN, resolved);
      }
    }
  }

  private static void fail(WriteCallback callback, Outcome outcome, Outcome resolved) {
    callback.onFailed(
        new WriteFailure(outcome, new IllegalStateException("injected"), () -> resolved));
  }
}
