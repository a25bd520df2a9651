package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Enums;
import com.google.common.base.Stopwatch;
import io.rowshard.cli.node.DurationConverter;
import io.rowshard.client.CellChange;
import io.rowshard.client.Change;
import io.rowshard.client.ChangeBatch;
import io.rowshard.client.ChangeCursor;
import io.rowshard.client.ChangeReader;
import io.rowshard.client.DataLossException;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.ExpiryPolicy;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.RowshardException;
import io.rowshard.client.StartPosition;
import io.rowshard.runtime.DurableFiles;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** {@code rowshard stream read}. */
@Command(
    name = "read",
    description = "Prints a table's changes as JSON Lines, until it is stopped.")
public final class StreamReadCommand extends DataCommand {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);

  /** A move or a failover delays some keys for less than this, which is not worth a warning. */
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);

  @Option(
      names = "--from",
      paramLabel = "START",
      converter = StartConverter.class,
      description = "Without a stored cursor: latest (default), earliest or full-copy.")
  private StartPosition start = StartPosition.LATEST;

  @Option(
      names = "--cursor-file",
      paramLabel = "FILE",
      description =
          "Continues from this file if it exists, and updates it after printing each batch.")
  private @Nullable Path cursorFile;

  @Option(
      names = "--until-current",
      description = "Exits once every change from before the command's start is printed.")
  private boolean exitsWhenCurrent;

  @Option(
      names = "--resync",
      description = "At a gap, prints a reset and copies the affected rows, instead of failing.")
  private boolean resyncs;

  @Option(
      names = "--skip-loss",
      description = "After an accepted loss of data, warns and continues, instead of failing.")
  private boolean skipsLoss;

  static final class StartConverter implements ITypeConverter<StartPosition> {
    @Override
    public StartPosition convert(String text) {
      return Enums.getIfPresent(
              StartPosition.class, text.toUpperCase(Locale.ROOT).replace('-', '_'))
          .toJavaUtil()
          .orElseThrow(
              () ->
                  new TypeConversionException(
                      "'" + text + "' must be latest, earliest or full-copy"));
    }
  }

  @Override
  public Integer call() throws IOException {
    checkArgument(!resyncs || !skipsLoss, "--resync excludes --skip-loss");
    ChangeCursor cursor = loadCursor();
    try (RowshardClient client = clientOptions.connect();
        Writer writer = CheckedWriter.wrap(output.getWriter())) {
      cursor = cursor == null ? client.createChangeCursor(table, start) : cursor;
      while (true) {
        storeCursor(cursor);
        try (ChangeReader reader =
            client.openChangeReader(cursor, resyncs ? ExpiryPolicy.RESYNC : ExpiryPolicy.FAIL)) {
          printChanges(reader, writer);
          return 0;
        } catch (DataLossException e) {
          if (!skipsLoss) {
            throw new RowshardException(
                e.getCode(), e.getMessage() + "; continue with --skip-loss or --resync", e);
          }
          output.getErrorWriter().println("warning: " + e.getMessage());
          cursor = e.getNextCursor();
        }
      }
    }
  }

  /** With {@code --until-current}, this fails if it makes no progress within the timeout. */
  private void printChanges(ChangeReader reader, Writer writer) throws IOException {
    Duration timeout = clientOptions.getTimeout(Duration.ofSeconds(30));
    Stopwatch sinceChange = Stopwatch.createStarted();
    Stopwatch sinceWarning = Stopwatch.createStarted();
    while (true) {
      ChangeBatch batch = reader.pollChanges(POLL_TIMEOUT);
      for (Change change : batch.getChanges()) {
        writer.append(Output.formatJson(createJson(change))).append('\n');
      }
      writer.flush();
      storeCursor(batch.getCursor());
      if (exitsWhenCurrent && batch.getWatermarkMillis() != 0) {
        return;
      }
      if (!batch.getChanges().isEmpty()) {
        sinceChange.reset().start();
      } else if (exitsWhenCurrent && sinceChange.elapsed().compareTo(timeout) > 0) {
        throw new RowshardException(
            ErrorCode.TIMEOUT,
            "the stream of table=%s has not advanced within --timeout=%s: %s"
                .formatted(
                    table,
                    DurationConverter.format(timeout),
                    batch.getDelayReason().orElse("a server has not answered")));
      }
      if (batch.getDelayReason().isEmpty()) {
        sinceWarning.reset().start();
      } else if (sinceWarning.elapsed().compareTo(WARNING_INTERVAL) > 0) {
        output
            .getErrorWriter()
            .println("warning: some changes are delayed: " + batch.getDelayReason().get());
        sinceWarning.reset().start();
      }
    }
  }

  private Map<String, @Nullable Object> createJson(Change change) {
    ByteEncoding keyEncoding = keys.getEncoding();
    String type = change.getType().name().toLowerCase(Locale.ROOT);
    if (change.getType() == Change.Type.RESET) {
      return Output.createObject(
          "type",
          type,
          "start_key",
          keyEncoding.toJson(change.getRowKey()),
          "end_key",
          keyEncoding.toJson(change.getEndKey()));
    }
    return Output.createObject(
        "type", type,
        "key", keyEncoding.toJson(change.getRowKey()),
        // A position can exceed the integers that JavaScript and jq represent exactly.
        "position", Long.toString(change.getPosition()),
        "timestamp", change.getTimestampMillis(),
        "deletes_row", change.deletesRow(),
        "cells", change.getCells().stream().map(this::createJson).toList());
  }

  private Map<String, @Nullable Object> createJson(CellChange cell) {
    Map<String, @Nullable Object> json =
        Output.createObject(
            "column",
            cells.columnEncoding.toJson(cell.column()),
            "type",
            cell.type().name().toLowerCase(Locale.ROOT));
    if (cell.type() != CellChange.Type.DELETION) {
      Long counter =
          cell.type() == CellChange.Type.SUFFIX
              ? null
              : cells.findCounter(cell.column(), cell.value());
      json.put("value", counter != null ? counter : cells.valueEncoding.toJson(cell.value()));
    }
    json.put("timestamp", cell.timestampMillis());
    return json;
  }

  private @Nullable ChangeCursor loadCursor() throws IOException {
    if (cursorFile == null || Files.notExists(cursorFile)) {
      return null;
    }
    ChangeCursor cursor;
    try {
      cursor = ChangeCursor.fromByteArray(Files.readAllBytes(cursorFile));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("--cursor-file=" + cursorFile + ": " + e.getMessage(), e);
    }
    checkArgument(
        cursor.getTable().equals(table),
        "--cursor-file=%s belongs to table %s, expected %s",
        cursorFile,
        cursor.getTable(),
        table);
    return cursor;
  }

  /**
   * A crash leaves the previous cursor or this one. Without a file, a restart would skip changes.
   */
  private void storeCursor(ChangeCursor cursor) throws IOException {
    if (cursorFile != null) {
      Path partialFile = cursorFile.resolveSibling(cursorFile.getFileName() + ".partial");
      DurableFiles.syncPath(Files.write(partialFile, cursor.toByteArray()));
      Files.move(partialFile, cursorFile, StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.syncPath(requireNonNull(cursorFile.toAbsolutePath().getParent()));
    }
  }
}
