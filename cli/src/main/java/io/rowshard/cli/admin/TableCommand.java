package io.rowshard.cli.admin;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import io.rowshard.cli.data.KeyFormat;
import io.rowshard.cli.data.Output;
import io.rowshard.cli.node.DurationConverter;
import io.rowshard.client.Admin;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Permission;
import io.rowshard.client.RowshardException;
import io.rowshard.client.TableDescription;
import io.rowshard.client.TableOptions;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rowshard table}. */
@Command(
    name = "table",
    description = "Creates, lists, changes, purges and drops tables.",
    synopsisSubcommandLabel = "COMMAND")
public final class TableCommand {
  private static final int MAX_UNIFORM_RANGES = 1_000_000;

  private static final String PURGE_REMAINDER =
      """
      note: a purge does not remove
        - earlier results in the idempotency keys of existing rows; purge again after their retention
        - the hashed idempotency keys of absent rows; purge again after their retention
        - row keys that were range bounds, or that appear in text logs
        - backups, exports, restored tables and their source tables""";

  /** The flags for a table's options. */
  static final class OptionFlags {
    @Option(
        names = "--time-to-live",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description = "How long a cell is kept, such as 30d; 0 is forever. Default: 0.")
    private @Nullable Duration timeToLive;

    @Option(
        names = "--idempotency-key-retention",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description = "How long an idempotency key suppresses repeats. Default: 24h.")
    private @Nullable Duration retention;

    TableOptions overrideOptions(TableOptions base) {
      return new TableOptions(
          timeToLive == null ? base.timeToLive() : timeToLive,
          retention == null ? base.idempotencyKeyRetention() : retention);
    }
  }

  @Command(name = "create", description = "Creates a table and waits until it accepts writes.")
  void createTable(
      @Parameters(paramLabel = "TABLE") String table,
      @Option(
              names = "--split",
              paramLabel = "KEY",
              description = "Starts a range at this key. Repeatable.")
          @Nullable List<String> splits,
      @Option(
              names = "--ranges",
              paramLabel = "N",
              defaultValue = "1",
              description = "Splits evenly into N ranges, for keys that start with a binary hash.")
          int rangeCount,
      @Mixin OptionFlags flags,
      @Mixin KeyFormat keys,
      @Mixin AdminOptions options) {
    checkArgument(
        rangeCount >= 1 && rangeCount <= MAX_UNIFORM_RANGES,
        "--ranges=%s must be from 1 to %s",
        rangeCount,
        MAX_UNIFORM_RANGES);
    checkArgument(splits == null || rangeCount == 1, "--split excludes --ranges");
    List<byte[]> splitKeys =
        splits != null
            ? splits.stream().map(keys::parseArgument).toList()
            : LongStream.range(1, rangeCount)
                .mapToObj(index -> Ints.toByteArray((int) ((index << Integer.SIZE) / rangeCount)))
                .toList();
    TableOptions tableOptions = flags.overrideOptions(TableOptions.DEFAULT);
    options.apply(
        admin -> admin.createTable(table, splitKeys, tableOptions), "created table " + table);
  }

  @Command(name = "list", description = "Lists the tables with their options and grants.")
  void listTables(@Mixin AdminOptions options) {
    List<List<Object>> rows = new ArrayList<>();
    List<Object> json = new ArrayList<>();
    for (TableDescription table : options.query(Admin::listTables)) {
      Duration timeToLive = table.options().timeToLive();
      Duration retention = table.options().idempotencyKeyRetention();
      rows.add(
          List.of(
              table.name(),
              formatTimeToLive(timeToLive),
              DurationConverter.format(retention),
              table.grants().entrySet().stream()
                  .map(String::valueOf)
                  .collect(Collectors.joining(" "))));
      json.add(
          Output.createObject(
              "name",
              table.name(),
              "time_to_live_millis",
              timeToLive.toMillis(),
              "idempotency_key_retention_millis",
              retention.toMillis(),
              "grants",
              table.grants()));
    }
    options.output.printTable(
        List.of("TABLE", "TIME TO LIVE", "KEY RETENTION", "GRANTS"), rows, json);
  }

  @Command(name = "alter", description = "Changes the given options of a table.")
  void alterTable(
      @Parameters(paramLabel = "TABLE") String table,
      @Mixin OptionFlags flags,
      @Option(
              names = "--origin",
              paramLabel = "NAME",
              description =
                  "The table that this one was restored from, if a purge reports that as unknown.")
          @Nullable String origin,
      @Option(
              names = "--yes",
              description = "Confirms a shorter time to live or retention, which deletes data.")
          boolean isConfirmed,
      @Mixin AdminOptions options) {
    boolean changesOptions = flags.timeToLive != null || flags.retention != null;
    if (origin != null) {
      checkArgument(
          !changesOptions, "--origin excludes --time-to-live and --idempotency-key-retention");
      options.apply(admin -> admin.declareTableOrigin(table, origin), "altered table " + table);
      return;
    }
    checkArgument(changesOptions, "pass --time-to-live, --idempotency-key-retention or --origin");
    options.apply(
        admin -> {
          TableOptions current =
              admin.listTables().stream()
                  .filter(description -> description.name().equals(table))
                  .findFirst()
                  .map(TableDescription::options)
                  // For an absent table alterTable fails, and records that in the audit log.
                  .orElseGet(() -> flags.overrideOptions(TableOptions.DEFAULT));
          TableOptions requested = flags.overrideOptions(current);
          List<String> deletions = describeDeletions(current, requested);
          checkArgument(
              isConfirmed || deletions.isEmpty(),
              "altering table %s permanently deletes %s; confirm with --yes",
              table,
              String.join(", and ", deletions));
          // The check holds only for the options that it saw.
          admin.alterTable(table, current, requested);
        },
        "altered table " + table);
  }

  /** Lists what the {@code current} options keep and the {@code requested} ones do not. */
  private static List<String> describeDeletions(TableOptions current, TableOptions requested) {
    List<String> deletions = new ArrayList<>();
    Duration timeToLive = requested.timeToLive();
    if (!timeToLive.isZero()
        && (current.timeToLive().isZero() || timeToLive.compareTo(current.timeToLive()) < 0)) {
      deletions.add(
          "every cell, counters included, that is older than %s (the time to live is %s now)"
              .formatted(
                  DurationConverter.format(timeToLive), formatTimeToLive(current.timeToLive())));
    }
    Duration retention = requested.idempotencyKeyRetention();
    if (retention.compareTo(current.idempotencyKeyRetention()) < 0) {
      deletions.add(
          "every idempotency key that is older than %s, so that its replay is applied again (the retention is %s now)"
              .formatted(
                  DurationConverter.format(retention),
                  DurationConverter.format(current.idempotencyKeyRetention())));
    }
    return deletions;
  }

  private static String formatTimeToLive(Duration timeToLive) {
    return timeToLive.isZero() ? "forever" : DurationConverter.format(timeToLive);
  }

  @Command(name = "drop", description = "Deletes a table and all its data.")
  void dropTable(
      @Parameters(paramLabel = "TABLE") String table,
      @Option(names = "--yes", description = "Confirms the deletion, which cannot be undone.")
          boolean isConfirmed,
      @Mixin AdminOptions options) {
    checkArgument(
        isConfirmed, "dropping table %s deletes its data permanently; confirm with --yes", table);
    options.apply(admin -> admin.dropTable(table), "dropped table " + table);
  }

  @Command(
      name = "flush",
      description = "Flushes a table's memtables and waits for due compactions.")
  void flushTable(@Parameters(paramLabel = "TABLE") String table, @Mixin AdminOptions options) {
    options.apply(admin -> admin.flushTable(table), "flushed table " + table);
  }

  @Command(
      name = "purge",
      description =
          "Removes a table's deleted, overwritten and expired data from all files, also after a drop.")
  void purgeTable(
      @Parameters(paramLabel = "TABLE") String table,
      @Option(
              names = "--resume",
              description =
                  "Finishes the latest purge, which omits later deletes. If that has succeeded, starts another.")
          boolean isResumed,
      @Mixin AdminOptions options) {
    options.apply(
        admin -> {
          if (!isResumed) {
            admin.startPurge(table);
          }
          finishPurge(admin, table, options.output.getErrorWriter());
        },
        "purged table " + table);
  }

  private static void finishPurge(Admin admin, String table, PrintWriter errorWriter) {
    try {
      List<String> removedServers = admin.finishPurge(table, errorWriter::println).removedServers();
      errorWriter.println(PURGE_REMAINDER);
      if (!removedServers.isEmpty()) {
        errorWriter.println("warning: erase the disks of the removed servers " + removedServers);
      }
    } catch (RowshardException e) {
      if (e.getCode() != ErrorCode.PURGE_INCOMPLETE && e.getCode() != ErrorCode.TIMEOUT) {
        throw e;
      }
      throw new RowshardException(
          e.getCode(),
          e.getMessage() + "; once that is resolved, repeat this command with --resume",
          e);
    }
  }

  @Command(
      name = "grant",
      description =
          "Lets a client certificate read or write a table. Increments and appends need write, and also read or update.")
  void grantPermissions(
      @Parameters(paramLabel = "TABLE") String table,
      @Parameters(paramLabel = "IDENTITY") String identity,
      @Parameters(paramLabel = "read|write|update", arity = "1..*", split = ",")
          Set<Permission> permissions,
      @Mixin AdminOptions options) {
    options.apply(
        admin -> admin.grant(table, identity, permissions),
        "granted " + permissions + " on " + table + " to " + identity);
  }

  @Command(
      name = "revoke",
      description = "Withdraws a client certificate's permissions on a table.")
  void revokePermissions(
      @Parameters(paramLabel = "TABLE") String table,
      @Parameters(paramLabel = "IDENTITY") String identity,
      @Parameters(paramLabel = "read|write|update", arity = "1..*", split = ",")
          Set<Permission> permissions,
      @Mixin AdminOptions options) {
    options.apply(
        admin -> admin.revoke(table, identity, permissions),
        "revoked " + permissions + " on " + table + " from " + identity);
  }
}
