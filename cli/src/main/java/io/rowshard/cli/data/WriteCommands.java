package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Doubles;
import io.rowshard.client.Append;
import io.rowshard.client.Condition;
import io.rowshard.client.Delete;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.FlushException;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.ReadOptions;
import io.rowshard.client.RowKeys;
import io.rowshard.client.RowWriter;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.RowshardException;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rowshard put}, {@code increment}, {@code append} and {@code delete}. */
public final class WriteCommands {
  public static final int EXIT_OUTCOME_UNKNOWN = 5;

  private WriteCommands() {}

  /** Writes one mutation and waits for its outcome. */
  public abstract static class WriteCommand extends DataCommand {
    private static final Pattern EQUALS_SIGN = Pattern.compile("=");

    @Mixin private ConditionOptions conditions = new ConditionOptions();

    abstract Mutation createMutation(byte[] rowKey);

    void printResult(WriteResult result) {
      output.printResult("saved", Map.of("status", WriteStatus.SAVED));
    }

    final @Nullable Condition parseCondition() {
      return conditions.parseCondition(cells, this::parseColumn, this::parseValue);
    }

    final int writeRow(String key) {
      Mutation mutation = createMutation(keys.parseArgument(key));
      Condition condition = parseCondition();
      if (condition != null) {
        mutation.condition(condition);
      }
      CompletableFuture<WriteResult> result;
      try (RowshardClient client = clientOptions.connect();
          RowWriter writer = client.createWriter()) {
        if (condition != null) {
          checkIsNotCounter(client, mutation.getRowKey(), condition);
        }
        result = writer.write(mutation);
        writer.flush();
      } catch (FlushException e) {
        WriteException failure = e.getFailures().get(0);
        if (output.isJson()) {
          output.printResult(
              "", Output.createObject("status", failure.getStatus(), "code", failure.getCode()));
        }
        output.getErrorWriter().println("error: " + failure.getMessage());
        if (failure.getStatus() != WriteStatus.UNKNOWN) {
          return 1;
        }
        output.getErrorWriter().println(describeRepetition(mutation));
        return EXIT_OUTCOME_UNKNOWN;
      }
      if (!result.join().isApplied()) {
        output.printResult(
            "not applied: the condition did not hold",
            Output.createObject("status", WriteStatus.NOT_APPLIED, "code", "CONDITION_FAILED"));
        return EXIT_CONDITION_FAILED;
      }
      printResult(result.join());
      return 0;
    }

    /** Refuses to compare a decimal number as text with a cell that holds a counter. */
    private void checkIsNotCounter(RowshardClient client, byte[] rowKey, Condition condition) {
      byte[] column = condition.getColumn();
      if (cells.valueEncoding != ByteEncoding.TEXT
          || cells.isCounter(column)
          || Doubles.tryParse(new String(condition.getValue(), UTF_8)) == null) {
        return;
      }
      byte[] cell;
      try {
        cell =
            client
                .get(table, rowKey, ReadOptions.DEFAULT.withColumns(List.of(column)))
                .map(row -> row.getValue(column))
                .orElse(null);
      } catch (RowshardException e) {
        if (e.getCode() == ErrorCode.PERMISSION_DENIED) {
          return; // The write decides whether this identity may use conditions.
        }
        throw e;
      }
      // No text starts with either byte, and every counter within 2^56 of zero does.
      checkArgument(
          cell == null || cell.length != Long.BYTES || (cell[0] != 0 && cell[0] != -1),
          "--if would compare text with a counter; name its column with --counter");
    }

    /** The session ends with this process, so the client's advice to call resolve cannot help. */
    private String describeRepetition(Mutation mutation) {
      return this instanceof ReadModifyWriteCommand && mutation.getIdempotencyKey() == null
          ? "Repeating this command may apply it twice; --idempotency-key prevents that."
          : mutation.getCondition() != null && mutation.getIdempotencyKey() == null
              ? "Repeating this command tests its condition again, possibly against its own effect."
              : "Repeating this command is safe.";
    }

    final byte[] parseColumn(String column) {
      return cells.columnEncoding.parseArgument("column", column);
    }

    final byte[] parseValue(String column, String value) {
      ByteEncoding.TEXT.parseArgument("the value of column '" + column + "'", value);
      return cells.parseValue(column, value);
    }

    /** Passes the two sides of each {@code COLUMN=VALUE} argument to {@code consumer}. */
    final void splitAssignments(List<String> assignments, BiConsumer<String, String> consumer) {
      Set<String> columns = new HashSet<>();
      for (String assignment : assignments) {
        MatchResult separator = cells.columnEncoding.findSeparator(assignment, EQUALS_SIGN);
        checkArgument(separator != null, "'%s' must have the form COLUMN=VALUE", assignment);
        String column = assignment.substring(0, separator.start());
        columns.add(column);
        consumer.accept(column, assignment.substring(separator.end()));
      }
      cells.checkCounterLists(columns);
    }
  }

  /** A write that takes effect again when it is repeated, unless it has an idempotency key. */
  private abstract static class ReadModifyWriteCommand extends WriteCommand {
    @Parameters(index = "1", paramLabel = "KEY")
    private String key = "";

    @Option(
        names = "--idempotency-key",
        paramLabel = "TEXT",
        description = "Makes the command safe to repeat: it takes effect once for this key.")
    private @Nullable String idempotencyKey;

    @Option(
        names = "--event-time",
        paramLabel = "TIME",
        converter = TimestampConverter.class,
        description =
            "Fails the command if the table may no longer remember the idempotency key, or if that key was used with another event time.")
    private @Nullable Long eventTimeMillis;

    @Override
    public Integer call() {
      return writeRow(key);
    }

    /** Prints to standard error, so that a repeated command has the same standard output. */
    final void reportDuplicate(WriteResult result) {
      if (result.isDuplicate()) {
        output
            .getErrorWriter()
            .println(
                "duplicate: an earlier write with --idempotency-key="
                    + idempotencyKey
                    + " was saved, so this one had no effect");
      }
    }

    final void applyIdempotencyKey(
        Consumer<byte[]> keySetter, ObjLongConsumer<byte[]> keyAndTimeSetter) {
      checkArgument(
          idempotencyKey != null || eventTimeMillis == null,
          "--event-time needs --idempotency-key");
      if (idempotencyKey == null) {
        return;
      }
      byte[] keyBytes = ByteEncoding.TEXT.parseArgument("--idempotency-key", idempotencyKey);
      if (eventTimeMillis == null) {
        keySetter.accept(keyBytes);
      } else {
        // A time that the user gave must not read as an absent one.
        keyAndTimeSetter.accept(keyBytes, Math.max(eventTimeMillis, Mutation.NO_TIMESTAMP + 1));
      }
    }
  }

  /** Sets cells. */
  @Command(name = "put", description = "Sets cells of a row.")
  public static final class PutCommand extends WriteCommand {
    @Parameters(index = "1", paramLabel = "KEY")
    private String key = "";

    @Parameters(index = "2..*", arity = "1..*", paramLabel = "COLUMN=VALUE")
    private List<String> assignments = new ArrayList<>();

    @Option(
        names = "--timestamp",
        paramLabel = "TIME",
        converter = TimestampConverter.class,
        description = "Replaces only cells whose timestamp is not higher.")
    private @Nullable Long timestampMillis;

    @Override
    public Integer call() {
      return writeRow(key);
    }

    @Override
    Mutation createMutation(byte[] rowKey) {
      Put put = new Put(table, rowKey);
      if (timestampMillis != null) {
        put.timestamp(timestampMillis);
      }
      splitAssignments(
          assignments, (column, value) -> put.add(parseColumn(column), parseValue(column, value)));
      return put;
    }
  }

  /** Adds to counters. */
  @Command(name = "increment", description = "Adds to counters and prints their new values.")
  public static final class IncrementCommand extends ReadModifyWriteCommand {
    @Parameters(index = "2..*", arity = "1..*", paramLabel = "COLUMN=DELTA")
    private List<String> assignments = new ArrayList<>();

    @Override
    Mutation createMutation(byte[] rowKey) {
      Increment increment = new Increment(table, rowKey);
      splitAssignments(
          assignments,
          (column, delta) -> {
            increment.add(parseColumn(column), CellFormat.parseInteger(column, delta));
            // For the condition. An encoded value is already binary.
            if (cells.valueEncoding == ByteEncoding.TEXT) {
              cells.counters.add(column);
            }
          });
      applyIdempotencyKey(increment::idempotencyKey, increment::idempotencyKey);
      return increment;
    }

    @Override
    void printResult(WriteResult result) {
      Map<String, Long> values = new LinkedHashMap<>();
      if (!result.getColumns().isEmpty()) { // A purge removes the values of a duplicate.
        splitAssignments(
            assignments,
            (column, delta) -> values.put(column, result.getLong(parseColumn(column))));
      }
      output.printResult(
          values.entrySet().stream().map(String::valueOf).collect(Collectors.joining("\n")),
          Output.createObject(
              "status", WriteStatus.SAVED, "counters", values, "duplicate", result.isDuplicate()));
      reportDuplicate(result);
    }
  }

  /** Appends to cells. */
  @Command(name = "append", description = "Appends to cells of a row.")
  public static final class AppendCommand extends ReadModifyWriteCommand {
    @Parameters(index = "2..*", arity = "1..*", paramLabel = "COLUMN=SUFFIX")
    private List<String> assignments = new ArrayList<>();

    @Override
    Mutation createMutation(byte[] rowKey) {
      Append append = new Append(table, rowKey);
      splitAssignments(
          assignments,
          (column, suffix) -> append.add(parseColumn(column), parseValue(column, suffix)));
      applyIdempotencyKey(append::idempotencyKey, append::idempotencyKey);
      return append;
    }

    @Override
    void printResult(WriteResult result) {
      output.printResult(
          "saved",
          Output.createObject("status", WriteStatus.SAVED, "duplicate", result.isDuplicate()));
      reportDuplicate(result);
    }
  }

  /** Deletes rows or cells. */
  @Command(
      name = "delete",
      description = "Deletes a row, some of its columns, or all rows with a prefix.")
  public static final class DeleteCommand extends WriteCommand {
    @Parameters(index = "1", arity = "0..1", paramLabel = "KEY")
    private @Nullable String key;

    @Parameters(index = "2..*", paramLabel = "COLUMN")
    private List<String> columns = new ArrayList<>();

    @Option(
        names = "--column-prefix",
        paramLabel = "PREFIX",
        description = "Deletes the columns that start with this prefix.")
    private List<String> columnPrefixes = new ArrayList<>();

    @Option(
        names = "--max-timestamp",
        paramLabel = "TIME",
        converter = TimestampConverter.class,
        description = "Deletes only cells whose timestamp is not higher.")
    private @Nullable Long maxTimestampMillis;

    @Option(
        names = "--prefix",
        paramLabel = "KEY",
        description = "Deletes all rows whose key starts with this, instead of one row.")
    private @Nullable String keyPrefix;

    @Option(names = "--yes", description = "Confirms --prefix, which cannot be undone.")
    private boolean isConfirmed;

    @Override
    public Integer call() {
      checkArgument((key == null) != (keyPrefix == null), "pass either KEY or --prefix");
      return keyPrefix == null ? writeRow(requireNonNull(key)) : deleteRows(keyPrefix);
    }

    private int deleteRows(String prefixText) {
      byte[] prefix = keys.parseArgument(prefixText);
      checkArgument(prefix.length > 0, "--prefix is empty; use 'table drop' to delete all rows");
      checkArgument(
          columnPrefixes.isEmpty() && maxTimestampMillis == null && parseCondition() == null,
          "--prefix deletes whole rows, so it excludes --column-prefix, --max-timestamp and conditions");
      checkArgument(
          isConfirmed,
          "this permanently deletes every row of table %s whose key starts with '%s'; confirm with --yes",
          table,
          prefixText);
      try (RowshardClient client = clientOptions.connect()) {
        long rowCount = client.deletePrefix(table, prefix);
        output.printResult("deleted " + rowCount + " rows", Map.of("row_count", rowCount));
      }
      return 0;
    }

    @Override
    Mutation createMutation(byte[] rowKey) {
      Delete delete = new Delete(table, rowKey);
      if (maxTimestampMillis != null) {
        delete.maxTimestamp(maxTimestampMillis);
      }
      for (String text : columnPrefixes) {
        byte[] prefix = parseColumn(text);
        delete.addRange(prefix, RowKeys.getPrefixEnd(prefix));
      }
      columns.forEach(column -> delete.add(parseColumn(column)));
      return delete;
    }
  }
}
