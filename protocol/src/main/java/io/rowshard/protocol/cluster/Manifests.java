package io.rowshard.protocol.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.RunInfo;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Packs and unpacks the runs of a range's manifest, without loss. A malformed manifest or summary
 * causes an {@link UncheckedIOException}.
 */
public final class Manifests {
  /** The number of summary fields precedes them. The continuation flag and timestamp follow. */
  private static final int FIXED_COLUMN_COUNT = 3;

  /** A run's summary starts with its format version. From this one on, it can have the leads. */
  private static final int FIRST_VERSION_WITH_LEADS = 3;

  private static final int NEWEST_KEY_INDEX = 4;
  private static final int ROW_LEAD_INDEX = 7;
  private static final int KEY_LEAD_INDEX = 8;
  private static final int HASHED_KEY_BYTES_INDEX = 9;
  private static final int EVENT_LAG_INDEX = 10;

  private Manifests() {}

  /** Returns a manifest with {@code runs}, oldest first. */
  public static RangeManifest.Builder createManifest(List<RunInfo> runs) {
    return setRuns(RangeManifest.newBuilder(), runs);
  }

  public static RangeManifest.Builder setRuns(RangeManifest.Builder manifest, List<RunInfo> runs) {
    try {
      return manifest
          .clearUnpackedRuns()
          .setPackedFiles(PackedFiles.encode(Lists.transform(runs, RunInfo::getFile)))
          .setPackedSummaries(runs.isEmpty() ? ByteString.EMPTY : packSummaries(runs));
    } catch (IOException e) {
      throw new UncheckedIOException("a run's summary is not a list of varints", e);
    }
  }

  /** Returns an upper bound on the timestamps of the cells and idempotency keys of {@code run}. */
  public static long computeMaxTimestampMillis(RunInfo run) {
    return Math.max(
        run.getNewestTimestampMillis() + getLeadMillis(run, ROW_LEAD_INDEX),
        computeMaxEventTimeMillis(run));
  }

  /** Returns an upper bound on the event times of the idempotency keys in {@code run}. */
  public static long computeMaxEventTimeMillis(RunInfo run) {
    LongList fields = getSummaryFields(run);
    boolean hasLag =
        fields.size() > EVENT_LAG_INDEX && fields.getLong(0) >= FIRST_VERSION_WITH_LEADS;
    return hasLag
        ? fields.getLong(NEWEST_KEY_INDEX) - fields.getLong(EVENT_LAG_INDEX)
        : run.getNewestTimestampMillis() + getLeadMillis(run, KEY_LEAD_INDEX);
  }

  private static long getLeadMillis(RunInfo run, int fieldIndex) {
    LongList fields = getSummaryFields(run);
    boolean hasLeads =
        fields.size() > KEY_LEAD_INDEX && fields.getLong(0) >= FIRST_VERSION_WITH_LEADS;
    return hasLeads ? fields.getLong(fieldIndex) : 0;
  }

  /** Returns false only if {@code run} has no idempotency key. */
  public static boolean mayHaveIdempotencyKeys(RunInfo run) {
    LongList fields = getSummaryFields(run);
    return fields.size() <= NEWEST_KEY_INDEX
        || fields.getLong(0) < FIRST_VERSION_WITH_LEADS
        || fields.getLong(NEWEST_KEY_INDEX) != 0;
  }

  /** Returns whether {@code run} has hashed idempotency keys, which precede older rows. */
  public static boolean hasHashedKeys(RunInfo run) {
    LongList fields = getSummaryFields(run);
    return fields.size() > HASHED_KEY_BYTES_INDEX && fields.getLong(HASHED_KEY_BYTES_INDEX) > 0;
  }

  private static LongList getSummaryFields(RunInfo run) {
    try {
      return parseSummaryFields(run);
    } catch (IOException e) {
      throw new UncheckedIOException("a run's summary is not a list of varints", e);
    }
  }

  public static boolean hasRuns(RangeManifest manifest) {
    return !manifest.getPackedFiles().isEmpty() || manifest.getUnpackedRunsCount() > 0;
  }

  public static int countRuns(RangeManifest manifest) {
    return hasRuns(manifest) ? listRunFileIds(manifest).size() : 0;
  }

  /** Returns the runs, oldest first. */
  public static List<RunInfo> listRuns(RangeManifest manifest) {
    if (manifest.getPackedFiles().isEmpty()) {
      return manifest.getUnpackedRunsList();
    }
    try {
      List<FileInfo> files = listRunFiles(manifest);
      long[][] columns = decodeSummaryColumns(manifest, files.size());
      List<RunInfo> runs = new ArrayList<>(files.size());
      for (int row = 0; row < files.size(); row++) {
        runs.add(
            RunInfo.newBuilder()
                .setFile(files.get(row))
                .setSummary(unpackSummary(columns, row))
                .setContinuation(columns[columns.length - 2][row] != 0)
                .setNewestTimestampMillis(columns[columns.length - 1][row])
                .build());
      }
      return runs;
    } catch (IOException e) {
      throw createFailure(e);
    }
  }

  /** Returns the files of {@link #listRuns}, at a fraction of its cost. */
  public static List<FileInfo> listRunFiles(RangeManifest manifest) {
    return listRunFiles(manifest, fileId -> true);
  }

  /**
   * Returns the run files of {@code manifest} that {@code other} lacks, at a fraction of the cost
   * of listing all. Each repetition of a file within {@code manifest} counts as lacking.
   */
  public static List<FileInfo> subtractRunFiles(RangeManifest manifest, RangeManifest other) {
    if (!hasRuns(manifest) || !hasRuns(other)) {
      return listRunFiles(manifest);
    }
    LongSet otherIds = new LongOpenHashSet(listRunFileIds(other));
    return listRunFiles(manifest, fileId -> !otherIds.remove(fileId));
  }

  /** Returns the files that need all their replicas: those of the runs, and the change files. */
  public static List<FileInfo> listReplicatedFiles(RangeManifest manifest) {
    return concatenateFiles(listRunFiles(manifest), ChangeFile.listFiles(manifest.getChanges()));
  }

  static List<FileInfo> concatenateFiles(List<FileInfo> first, List<FileInfo> second) {
    return second.isEmpty() ? first : Stream.concat(first.stream(), second.stream()).toList();
  }

  /** Throws the exception that {@link #listRuns} would throw for a valid list of files. */
  public static void validateSummaries(RangeManifest manifest, int runCount) {
    if (!manifest.getPackedFiles().isEmpty()) {
      try {
        decodeSummaryColumns(manifest, runCount);
      } catch (IOException e) {
        throw createFailure(e);
      }
    }
  }

  static LongList listRunFileIds(RangeManifest manifest) {
    LongList fileIds = new LongArrayList();
    listRunFiles(
        manifest,
        fileId -> {
          fileIds.add(fileId);
          return false;
        });
    return fileIds;
  }

  /** Returns the run files whose IDs pass {@code filter}, without decoding the others. */
  @CanIgnoreReturnValue
  public static List<FileInfo> listRunFiles(RangeManifest manifest, LongPredicate filter) {
    try {
      return manifest.getPackedFiles().isEmpty()
          ? manifest.getUnpackedRunsList().stream()
              .map(RunInfo::getFile)
              .filter(file -> filter.test(file.getFileId()))
              .toList()
          : PackedFiles.decode(manifest.getPackedFiles(), filter);
    } catch (IOException e) {
      throw createFailure(e);
    }
  }

  private static LongList parseSummaryFields(RunInfo run) throws IOException {
    LongList fields = new LongArrayList();
    for (CodedInputStream input = run.getSummary().newCodedInput(); !input.isAtEnd(); ) {
      fields.add(input.readUInt64());
    }
    return fields;
  }

  private static ByteString packSummaries(List<RunInfo> runs) throws IOException {
    List<LongList> summaries = new ArrayList<>(runs.size());
    for (RunInfo run : runs) {
      summaries.add(parseSummaryFields(run));
    }
    int fieldCount = summaries.stream().mapToInt(LongList::size).max().orElse(0);
    checkArgument(
        FIXED_COLUMN_COUNT + fieldCount <= IntegerColumns.MAX_COLUMN_COUNT,
        "a run's summary has too many fields: fieldCount=%s",
        fieldCount);
    long[][] columns = new long[FIXED_COLUMN_COUNT + fieldCount][runs.size()];
    for (int row = 0; row < runs.size(); row++) {
      LongList fields = summaries.get(row);
      columns[0][row] = fields.size();
      for (int index = 0; index < fields.size(); index++) {
        columns[1 + index][row] = fields.getLong(index);
      }
      columns[columns.length - 2][row] = runs.get(row).getContinuation() ? 1 : 0;
      columns[columns.length - 1][row] = runs.get(row).getNewestTimestampMillis();
    }
    return IntegerColumns.encode(columns);
  }

  private static long[][] decodeSummaryColumns(RangeManifest manifest, int runCount)
      throws IOException {
    long[][] columns = IntegerColumns.decode(manifest.getPackedSummaries(), runCount);
    for (int row = 0; row < runCount; row++) {
      if (columns.length == 0
          || columns[0][row] < 0
          || columns[0][row] > columns.length - FIXED_COLUMN_COUNT) {
        throw new InvalidProtocolBufferException(
            "the summary of run %d does not fit columnCount=%d".formatted(row, columns.length));
      }
    }
    return columns;
  }

  private static ByteString unpackSummary(long[][] columns, int row) throws IOException {
    ByteString.Output bytes = ByteString.newOutput();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes, 64);
    for (int index = 1; index <= columns[0][row]; index++) {
      output.writeUInt64NoTag(columns[index][row]);
    }
    output.flush();
    return bytes.toByteString();
  }

  private static UncheckedIOException createFailure(IOException cause) {
    return new UncheckedIOException("a range's manifest is malformed", cause);
  }
}
