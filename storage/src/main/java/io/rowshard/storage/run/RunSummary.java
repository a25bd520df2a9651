package io.rowshard.storage.run;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.rowshard.protocol.proto.NamespaceStatistics;
import io.rowshard.protocol.proto.RunFooter;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.EntryKey.Namespace;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * What a manifest holds about a run: enough to open and expire it without reading it.
 *
 * @param rangeId the range that wrote the run; another range got it in a split or merge
 * @param footerBytes the length of the file's last section, or 0 if it has no footer
 * @param newestRowMillis the newest write time of a row, or {@link #NO_TIMESTAMP}
 * @param newestIdempotencyKeyMillis likewise, of an idempotency key
 * @param clockMillis the range's clock when the run was started
 * @param rowCutoffMillis cells older than this were left out, so they are expired in every run
 * @param rowLeadMillis by how much a cell's timestamp exceeds {@code newestRowMillis}, or 0
 * @param idempotencyKeyLeadMillis likewise, for the event time of an idempotency key
 * @param hashedKeyBytes the file bytes of hashed keys, or 0 if there is none
 * @param eventLagMillis by how much all event times precede {@code newestIdempotencyKeyMillis}, or
 *     0
 * @param derivedFooter stands in for the footer that format versions 1 and 2 lack
 */
public record RunSummary(
    long rangeId,
    int footerBytes,
    long newestRowMillis,
    long newestIdempotencyKeyMillis,
    long clockMillis,
    long rowCutoffMillis,
    long rowLeadMillis,
    long idempotencyKeyLeadMillis,
    long hashedKeyBytes,
    long eventLagMillis,
    @Nullable RunFooter derivedFooter) {
  /** Below every write time, because a range's clock starts at 1. */
  public static final long NO_TIMESTAMP = 0;

  private static final int FIRST_VERSION_WITH_FOOTER = 3;
  private static final int FIRST_VERSION_WITH_GARBAGE_SAMPLE = 4;

  /** {@code bytes} is a valid summary, so its first byte is the format version. */
  static boolean hasGarbageSample(ByteString bytes) {
    return bytes.byteAt(0) >= FIRST_VERSION_WITH_GARBAGE_SAMPLE;
  }

  public boolean hasHashedKeys() {
    return hashedKeyBytes > 0;
  }

  public boolean hasRows() {
    return newestRowMillis != NO_TIMESTAMP;
  }

  /** Returns the newest timestamp of any entry, or {@link #NO_TIMESTAMP}. */
  public long getNewestMillis() {
    return Math.max(newestRowMillis, newestIdempotencyKeyMillis);
  }

  public boolean hasEntries() {
    return hasRows() || newestIdempotencyKeyMillis != NO_TIMESTAMP;
  }

  /** Returns whether the run has an entry in {@code namespace} that is not expired. */
  public boolean hasLiveEntries(Namespace namespace, Cutoffs cutoffs) {
    long maxMillis = getMaxCellMillis(namespace);
    return maxMillis != NO_TIMESTAMP && maxMillis >= cutoffs.getCutoffMillis(namespace);
  }

  /** Returns an upper bound on all timestamps in {@code namespace}, or {@link #NO_TIMESTAMP}. */
  public long getMaxCellMillis(Namespace namespace) {
    return namespace == Namespace.ROW
        ? newestRowMillis + rowLeadMillis
        : newestIdempotencyKeyMillis + idempotencyKeyLeadMillis;
  }

  /** Returns an upper bound on the event times of the idempotency keys, or 0 if there is none. */
  public long getMaxEventTimeMillis() {
    return getMaxCellMillis(Namespace.IDEMPOTENCY_KEY) - eventLagMillis;
  }

  ByteString encode() throws IOException {
    ByteString.Output bytes = ByteString.newOutput();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes, 128);
    for (long field :
        new long[] {
          Sections.FORMAT_VERSION,
          rangeId,
          footerBytes,
          newestRowMillis,
          newestIdempotencyKeyMillis,
          clockMillis,
          rowCutoffMillis
        }) {
      output.writeUInt64NoTag(field);
    }
    if (rowLeadMillis > 0
        || idempotencyKeyLeadMillis > 0
        || hasHashedKeys()
        || eventLagMillis > 0) {
      output.writeUInt64NoTag(rowLeadMillis);
      output.writeUInt64NoTag(idempotencyKeyLeadMillis);
    }
    if (hasHashedKeys() || eventLagMillis > 0) {
      output.writeUInt64NoTag(hashedKeyBytes);
    }
    if (eventLagMillis > 0) {
      output.writeUInt64NoTag(eventLagMillis);
    }
    output.flush();
    return bytes.toByteString();
  }

  static RunSummary parse(ByteString bytes, long fileBytes) throws IOException {
    try {
      CodedInputStream input = bytes.newCodedInput();
      int formatVersion = input.readUInt32();
      Sections.checkFormatVersion(formatVersion);
      return formatVersion < FIRST_VERSION_WITH_FOOTER
          ? parseWithoutFooter(input, fileBytes)
          : parseWithFooter(input);
    } catch (InvalidProtocolBufferException e) {
      throw new IOException("run summary of " + bytes.size() + " bytes is malformed", e);
    }
  }

  private static RunSummary parseWithFooter(CodedInputStream input) throws IOException {
    return new RunSummary(
        input.readUInt64(),
        input.readUInt32(),
        input.readUInt64(),
        input.readUInt64(),
        input.readUInt64(),
        input.readUInt64(),
        input.isAtEnd() ? 0 : input.readUInt64(),
        input.isAtEnd() ? 0 : input.readUInt64(),
        input.isAtEnd() ? 0 : input.readUInt64(),
        input.isAtEnd() ? 0 : input.readUInt64(),
        null);
  }

  /** Such a summary has only totals, which count as rows unless the run has none. */
  private static RunSummary parseWithoutFooter(CodedInputStream input, long fileBytes)
      throws IOException {
    long rangeId = input.readUInt64();
    NamespaceStatistics.Builder totals =
        NamespaceStatistics.newBuilder()
            .setEntryCount(input.readUInt64())
            .setRawBytes(input.readUInt64());
    RunFooter.Builder footer =
        RunFooter.newBuilder()
            .setDirectoryOffset(input.readUInt64())
            .setCheckpointOffset(input.readUInt64())
            .setSampleOffset(fileBytes);
    long newestRowMillis = input.readUInt64();
    long newestKeyMillis = input.readUInt64();
    totals.setStoredBytes(footer.getDirectoryOffset());
    if (newestRowMillis == NO_TIMESTAMP) {
      footer.setIdempotencyKeys(totals);
    } else {
      footer.setRows(totals);
    }
    footer.getRowsBuilder().setNewestTimestampMillis(newestRowMillis);
    footer.getIdempotencyKeysBuilder().setNewestTimestampMillis(newestKeyMillis);
    return new RunSummary(
        rangeId,
        0,
        newestRowMillis,
        newestKeyMillis,
        input.readUInt64(),
        input.readUInt64(),
        0,
        0,
        0,
        0,
        footer.build());
  }
}
