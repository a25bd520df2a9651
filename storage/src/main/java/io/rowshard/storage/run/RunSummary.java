package io.rowshard.storage.run;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.EntryKey.Namespace;
import java.io.IOException;

/**
 * What a manifest holds about a run: enough to open, expire and compact it without reading it.
 *
 * @param rangeId the range that wrote the run; another range inherited it in a split
 * @param rawBytes the size of all entries before compression
 * @param directoryOffset the directory extends to the checkpoint
 * @param checkpointOffset the checkpoint extends to the end of the file
 * @param newestRowMillis the newest timestamp of a row, or {@link #NO_TIMESTAMP}
 * @param newestIdempotencyKeyMillis likewise, of an idempotency key
 * @param clockMillis the range's clock when the run was started
 * @param rowCutoffMillis cells older than this were left out, so they are expired in every run
 */
public record RunSummary(
    long rangeId,
    long entryCount,
    long rawBytes,
    long directoryOffset,
    long checkpointOffset,
    long newestRowMillis,
    long newestIdempotencyKeyMillis,
    long clockMillis,
    long rowCutoffMillis) {
  /** Below every timestamp, because a range's clock starts at 1. */
  public static final long NO_TIMESTAMP = 0;

  public boolean hasRows() {
    return newestRowMillis != NO_TIMESTAMP;
  }

  /** Returns whether the run has an entry in {@code namespace} that is not expired. */
  public boolean hasLiveEntries(Namespace namespace, Cutoffs cutoffs) {
    long newestMillis = namespace == Namespace.ROW ? newestRowMillis : newestIdempotencyKeyMillis;
    return newestMillis != NO_TIMESTAMP && newestMillis >= cutoffs.getCutoffMillis(namespace);
  }

  ByteString encode() throws IOException {
    ByteString.Output bytes = ByteString.newOutput();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes, 128);
    for (long field :
        new long[] {
          Sections.FORMAT_VERSION,
          rangeId,
          entryCount,
          rawBytes,
          directoryOffset,
          checkpointOffset,
          newestRowMillis,
          newestIdempotencyKeyMillis,
          clockMillis,
          rowCutoffMillis
        }) {
      output.writeUInt64NoTag(field);
    }
    output.flush();
    return bytes.toByteString();
  }

  static RunSummary parse(ByteString bytes) throws IOException {
    try {
      return parse(bytes.newCodedInput());
    } catch (InvalidProtocolBufferException e) {
      throw new IOException("run summary of " + bytes.size() + " bytes is malformed", e);
    }
  }

  private static RunSummary parse(CodedInputStream input) throws IOException {
    Sections.checkFormatVersion(input.readUInt32());
    return new RunSummary(
        input.readUInt64(),
        input.readUInt64(),
        input.readUInt64(),
        input.readUInt64(),
        input.readUInt64(),
        input.readUInt64(),
        input.readUInt64(),
        input.readUInt64(),
        input.readUInt64());
  }
}
