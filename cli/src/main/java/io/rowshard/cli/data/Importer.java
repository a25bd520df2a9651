package io.rowshard.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.rowshard.cli.data.RecordReader.InputRecord;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Mutation;
import io.rowshard.client.RowKeys;
import io.rowshard.client.RowWriter;
import io.rowshard.client.WriteException;
import io.rowshard.protocol.Keys;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes records through a bounded window, and accounts for each one in file order. */
final class Importer implements Closeable {
  /** The hashes of this many keys fit a table of 32 MiB. */
  private static final int MAX_EXACT_ROW_COUNT = 3_000_000;

  /** Bounds the records that are kept until their outcome, in case they are rejected. */
  private static final long WINDOW_BYTES = 16 << 20;

  private static final int RECORD_OVERHEAD_BYTES = 256;
  private static final int MAX_PRINTED_REJECTIONS = 10;

  @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
  private record PendingRecord(
      InputRecord record, byte[] key, CompletableFuture<?> outcome, long sizeBytes) {}

  private final RowWriter writer;
  private final RecordReader reader;
  private final FileSchema schema;
  private final Function<FileRecord, List<Mutation>> converter;
  private final boolean replacesRejectsFile;
  private final PrintWriter errors;
  private final Progress progress;
  private final ArrayDeque<PendingRecord> window = new ArrayDeque<>();
  private final DistinctKeyCounter rows = new DistinctKeyCounter(MAX_EXACT_ROW_COUNT);
  private Path rejectsFile;
  private long windowBytes;
  private long rejectedCount;
  private @Nullable AtomicFile rejects;

  Importer(
      RowWriter writer,
      RecordReader reader,
      FileSchema schema,
      Function<FileRecord, List<Mutation>> converter,
      Path rejectsFile,
      boolean replacesRejectsFile,
      PrintWriter errors) {
    this.writer = writer;
    this.reader = reader;
    this.schema = schema;
    this.converter = converter;
    this.rejectsFile = rejectsFile;
    this.replacesRejectsFile = replacesRejectsFile;
    this.errors = errors;
    progress = new Progress(errors, "imported", "records");
  }

  void importRecords() throws IOException {
    for (InputRecord record; (record = reader.readRecord()) != null; ) {
      PendingRecord pending = startWrite(record);
      window.add(pending);
      windowBytes += pending.sizeBytes();
      while (windowBytes > WINDOW_BYTES
          || (!window.isEmpty() && window.element().outcome().isDone())) {
        finishOldest();
      }
    }
    while (!window.isEmpty()) {
      finishOldest();
    }
    if (rejects != null && replacesRejectsFile) {
      rejects.commit(/* overwrite= */ true);
    } else if (rejects != null) {
      rejectsFile = rejects.commitUnderUnusedName();
    }
  }

  /** Returns the file that has the rejected records, if there are any. */
  Path getRejectsFile() {
    return rejectsFile;
  }

  /** Returns the counter of the rows that the imported records were written to. */
  DistinctKeyCounter getRows() {
    return rows;
  }

  long getImportedCount() {
    return progress.getCount();
  }

  long getRejectedCount() {
    return rejectedCount;
  }

  @Override
  public void close() throws IOException {
    if (rejects != null) {
      rejects.close();
    }
  }

  private PendingRecord startWrite(InputRecord record) throws IOException {
    List<Mutation> puts;
    try {
      FileRecord parsed = record.parseFields();
      schema.completeMetadata(parsed);
      puts = converter.apply(parsed);
    } catch (IllegalArgumentException e) {
      return new PendingRecord(
          record,
          new byte[0],
          CompletableFuture.failedFuture(e),
          record.getMemoryBytes() + RECORD_OVERHEAD_BYTES);
    }
    byte[] key = puts.get(0).getRowKey();
    long sizeBytes = record.getMemoryBytes() + key.length + RECORD_OVERHEAD_BYTES;
    CompletableFuture<?> outcome = writer.write(puts.get(0));
    if (puts.size() > 1 && outcome.handle((result, failure) -> failure == null).join()) {
      writeRemainingParts(record, puts.subList(1, puts.size()));
    }
    return new PendingRecord(record, key, outcome, sizeBytes);
  }

  /** The row's first part is saved, so a failure cannot be reported as a rejected record. */
  private void writeRemainingParts(InputRecord record, List<Mutation> parts) throws IOException {
    for (Mutation part : parts) {
      try {
        writer.write(part).join();
      } catch (CompletionException e) {
        Throwable cause = requireNonNull(e.getCause());
        throw new IOException(
            "line %d: row %s exceeds the limits of one mutation and is only partly written, so import it again: %s"
                .formatted(
                    record.getLineNumber(),
                    RowKeys.abbreviate(part.getRowKey()),
                    cause.getMessage()),
            cause);
      }
    }
  }

  private void finishOldest() throws IOException {
    PendingRecord pending = window.remove();
    windowBytes -= pending.sizeBytes();
    try {
      pending.outcome().join();
      progress.incrementCount();
      rows.addKey(pending.key());
    } catch (CompletionException e) {
      Throwable cause = requireNonNull(e.getCause());
      String reason = "line " + pending.record().getLineNumber() + ": " + cause.getMessage();
      if (cause instanceof WriteException failure
          && failure.getCode() != ErrorCode.INVALID_ARGUMENT) {
        throw new IOException(reason, cause);
      }
      rejectRecord(pending.record(), reason);
    }
  }

  private void rejectRecord(InputRecord record, String reason) throws IOException {
    if (rejects == null) {
      rejects = new AtomicFile(rejectsFile);
      rejects.getWriter().write(reader.formatRejectionHeader());
    }
    // A message can quote half of a surrogate pair, which the file's encoder would refuse.
    String encodableReason = new String(reason.getBytes(UTF_8), UTF_8);
    rejects
        .getWriter()
        .write(record.formatRejection(encodableReason, schema::completeRejectedMetadata));
    if (++rejectedCount <= MAX_PRINTED_REJECTIONS) {
      errors.println(
          "rejected "
              + (reason.chars().anyMatch(Character::isISOControl)
                  ? Keys.escapeBytes(reason.getBytes(UTF_8))
                  : reason));
    }
  }
}
