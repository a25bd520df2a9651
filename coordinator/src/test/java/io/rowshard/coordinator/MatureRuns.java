package io.rowshard.coordinator;

import static io.rowshard.protocol.Limits.SHARD_COUNT;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.rowshard.protocol.cluster.ChangeFile;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.proto.ClusterStatus;
import io.rowshard.protocol.proto.CommitMark;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.LogManifest;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.protocol.proto.SegmentInfo;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.ServerStatus;
import io.rowshard.protocol.stream.Positions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Gives a {@link ModelServer}'s ranges the runs of a table that has reached its time to live. */
final class MatureRuns {
  /** The runs of one size in a range, and the interval at which it gains one. */
  private record Tier(int runCount, long intervalMillis, long fileBytes, boolean isCoded) {}

  private static final Tier WINDOWS = new Tier(20, HOURS.toMillis(36), 1_700_000_000, true);
  private static final Tier MERGES = new Tier(28, SECONDS.toMillis(2100), 26_000_000, false);
  private static final Tier FLUSHES = new Tier(32, SECONDS.toMillis(33), 600_000, false);
  private static final List<Tier> TIERS = List.of(WINDOWS, MERGES, FLUSHES);
  private static final long TIME_TO_LIVE_MILLIS = DAYS.toMillis(30);
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final int MAX_CHANGE_FILE_COUNT = 64;
  private static final int SEGMENT_COUNT = 36;
  private static final int SECONDS_PER_SEGMENT = 2;
  private static final int GROUPS_PER_SECOND = 50;

  private final LogManifest.Builder log = LogManifest.newBuilder();
  private final Map<Long, List<ChangeFile>> changesByRangeId = new HashMap<>();
  private final ModelServer server;
  private final int serverCount;
  private final Map<Integer, ServerInfo> serversById;
  private final RandomGenerator random;
  private long nowMillis = START_MILLIS;

  MatureRuns(ModelServer server, ClusterStatus status, RandomGenerator random) {
    this.server = server;
    this.serverCount = status.getServersCount();
    this.serversById =
        Maps.uniqueIndex(
            Lists.transform(status.getServersList(), ServerStatus::getServer),
            ServerInfo::getServerId);
    this.random = random;
  }

  void fillRanges() {
    fillRanges(Integer.MAX_VALUE);
  }

  /** The file IDs have the gaps that the flushes of the whole period would have left. */
  void fillRanges(int maxRunsPerTier) {
    Map<Long, List<RunInfo>> runsByRangeId = new HashMap<>();
    for (Tier tier : TIERS) {
      for (int index = 0; index < Math.min(tier.runCount, maxRunsPerTier); index++) {
        nowMillis += tier.intervalMillis;
        for (RangeRecord range : server.getRanges()) {
          runsByRangeId
              .computeIfAbsent(range.getRangeId(), unused -> new ArrayList<>())
              .add(createRun(range.getRangeId(), tier));
        }
      }
    }
    runsByRangeId.forEach(server::setRuns);
  }

  /** Gives each range the most change files that it can have. Each later flush replaces one. */
  void fillChanges() {
    for (int index = 0; index < MAX_CHANGE_FILE_COUNT; index++) {
      nowMillis += FLUSHES.intervalMillis;
      for (RangeRecord range : server.getRanges()) {
        changesByRangeId
            .computeIfAbsent(range.getRangeId(), unused -> new ArrayList<>())
            .add(createChangeFile(range.getRangeId()));
      }
    }
    changesByRangeId.forEach(
        (rangeId, files) -> server.setChanges(rangeId, ChangeFile.createManifest(files, 1)));
  }

  private ChangeFile createChangeFile(long rangeId) {
    RunInfo run = createRun(rangeId, FLUSHES);
    long tick = (run.getNewestTimestampMillis() - START_MILLIS) / 1000;
    int blockCount = 1 + (int) (run.getFile().getLength() >> 15);
    return new ChangeFile(
        run.getFile(),
        Positions.getTickStart(tick) + random.nextInt(7000),
        run.getNewestTimestampMillis(),
        11 + 12 * blockCount);
  }

  /** Replaces the range's oldest flushed run with a new one. */
  void flushRange(long rangeId) {
    nowMillis += FLUSHES.intervalMillis / server.getRanges().size();
    List<RunInfo> runs = new ArrayList<>(server.listRuns(rangeId));
    // A range that moved during the fill gains its runs here.
    for (Tier tier : runs.isEmpty() ? TIERS : List.<Tier>of()) {
      Stream.generate(() -> createRun(rangeId, tier)).limit(tier.runCount).forEach(runs::add);
    }
    runs.remove(runs.size() - FLUSHES.runCount);
    runs.add(createRun(rangeId, FLUSHES));
    server.setRuns(rangeId, runs);
    List<ChangeFile> files = changesByRangeId.get(rangeId);
    if (files != null) {
      long floorPosition = files.remove(0).lastPosition();
      files.add(createChangeFile(rangeId));
      server.setChanges(rangeId, ChangeFile.createManifest(files, floorPosition));
    }
  }

  /** Commits the log's manifest of one more second, which has the default size and its spares. */
  void advanceLog() {
    if (log.getCommittedLsn() / GROUPS_PER_SECOND % SECONDS_PER_SEGMENT == 0) {
      do {
        addSegment();
      } while (log.getSegmentsCount() <= SEGMENT_COUNT);
      log.removeSegments(0).removeCommitMarks(0).removeCommitMarks(0);
    }
    server.setLog(log.setCommittedLsn(log.getCommittedLsn() + GROUPS_PER_SECOND).build());
  }

  private void addSegment() {
    long lsn = log.getCommittedLsn();
    SegmentInfo.Builder segment = log.addSegmentsBuilder().setFileId(server.allocateFileIds(1));
    segment.setSealed(true).setFirstLsn(lsn + 1).setLastLsn(lsn + GROUPS_PER_SECOND);
    for (int serverId : chooseCopyset()) {
      segment
          .addReplicasBuilder()
          .setServerId(serverId)
          .setIncarnation(serversById.get(serverId).getIncarnation());
    }
    CommitMark mark = CommitMark.newBuilder().setLsn(lsn).setTimeMillis(nowMillis).build();
    log.addCommitMarks(mark).addCommitMarks(mark);
  }

  private List<Integer> chooseCopyset() {
    int followerId = 1 + (server.getServerId() + 2 * random.nextInt(4)) % serverCount;
    return List.of(server.getServerId(), followerId, 1 + followerId % serverCount);
  }

  private RunInfo createRun(long rangeId, Tier tier) {
    long fileId = server.allocateFileIds((int) (tier.intervalMillis / FLUSHES.intervalMillis));
    FileInfo.Builder file =
        FileInfo.newBuilder()
            .setFileId(fileId)
            .setLength(random.nextLong(tier.fileBytes / 2, tier.fileBytes * 3 / 2));
    if (tier.isCoded) {
      file.setCellBytes(1 << 20);
      random
          .ints(1, serverCount + 1)
          .distinct()
          .limit(SHARD_COUNT)
          .forEach(id -> file.addShardIds(fileId + file.getShardIdsCount()).addServerIds(id));
    } else {
      file.addAllServerIds(chooseCopyset());
    }
    file.setIncarnationHash(
        Replicas.hashIncarnations(
            file.getServerIdsList().stream()
                .mapToLong(id -> serversById.get(id).getIncarnation())));
    long clockMillis = nowMillis + random.nextLong(tier.intervalMillis / 4);
    long newestRowMillis = clockMillis - random.nextInt(tier.equals(FLUSHES) ? 60 : 30_000);
    long newestKeyMillis = clockMillis - random.nextInt(30_000);
    return RunInfo.newBuilder()
        .setFile(file)
        .setSummary(
            encodeVarints(
                3,
                rangeId,
                random.nextInt(80, 100),
                newestRowMillis,
                newestKeyMillis,
                clockMillis,
                clockMillis - TIME_TO_LIVE_MILLIS - random.nextInt(2000)))
        .setNewestTimestampMillis(Math.max(newestRowMillis, newestKeyMillis))
        .build();
  }

  private static ByteString encodeVarints(long... values) {
    byte[] bytes = new byte[10 * values.length];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    try {
      for (long value : values) {
        output.writeUInt64NoTag(value);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ByteString.copyFrom(bytes, 0, output.getTotalBytesWritten());
  }
}
