package io.rowshard.testing.simulation;

import static io.rowshard.testing.bytecode.Rewrite.prependCode;
import static io.rowshard.testing.bytecode.Rewrite.replaceBody;
import static io.rowshard.testing.bytecode.Rewrite.replaceUses;

import io.rowshard.testing.bytecode.Rewrite;
import java.util.List;

/** Deliberate defects, each of which some seed must fail on. They prove that the checks work. */
enum InjectedBug {
  NO_LOG_SYNC,
  NO_RUN_SYNC,
  NO_DIRECTORY_SYNC,
  RECYCLED_NAME_NOT_SYNCED,
  RECYCLED_RUN_NOT_RESTORED,
  RECYCLED_RUN_NOT_PURGED,
  RECYCLED_RUN_BEFORE_FINALIZATION,
  COMMIT_AFTER_TWO_REPLICAS,
  REPLY_BEFORE_COMMIT,
  NO_FENCE,
  APPEND_AFTER_FINAL_RECORD,
  /** A relay of leases ignores which servers have changed in a grantor's map. */
  RELAY_IGNORES_REVOCATIONS,
  NO_FENCE_WAIT,
  FENCED_LSN_NOT_RECORDED,
  ONLY_FIRST_LOG_FENCED,
  ONLY_LAST_LOG_FENCED,
  PENDING_LOGS_NOT_REPLAYED,
  PENDING_RECORDS_OUTSIDE_CHAIN,
  PENDING_RECORDS_NOT_APPLIED,
  NO_PENDING_FLOOR_CHECK,
  NO_PENDING_MARK_CHECK,
  PENDING_TIMESTAMPS_NOT_RAISED,
  PENDING_RECORD_ACKNOWLEDGES_UNKNOWN,
  FLUSH_PASSES_PENDING_RECORD,
  RELEASE_WITH_PENDING_RECORDS,
  /** A range opens without a copy, and the next owner replays the whole closed log. */
  TAIL_NOT_COPIED,
  /** The next owner replays both the closed log's tail and its copy. */
  TAIL_NOT_CAPPED,
  /** The copy has the new epoch, so the next owner replays it after the pending records. */
  TAIL_IN_LOG_ORDER,
  /** The copy lacks the last record, as a second read of the log might. */
  TAIL_FROM_SECOND_READ,
  OPEN_BEFORE_TAIL_SYNC,
  SERVE_BEFORE_OPEN_COMMIT,
  /** Only the manifest of the open names the replay, so the next compaction's commit drops it. */
  MERGE_CUTS_CHAIN,
  /** A move, split or snapshot does not flush a replay that no record has followed. */
  REPLAY_NOT_DIRTY,
  REPLAY_NEVER_FLUSHED,
  TAIL_COPY_RELEASED,
  /** A recovery skips the groups before the range's open, instead of before its assignment. */
  LOG_POSITION_STARTS_AT_OPEN,
  /** A chain's logs are replayed in the order of their reads, which end with the first log. */
  CHAIN_REPLAYED_IN_READ_ORDER,
  CAPPED_LOG_NEEDS_EVIDENCE,
  FILE_IN_ONE_RACK,
  MISPLACED_FILES_NOT_REPORTED,
  RACK_REPAIRS_NEVER_RESUME,
  RESTARTED_REPLICA_TRUSTED,
  DUPLICATE_DATAGRAM_DELIVERED,
  EARLY_DATAGRAM_DELIVERED,
  /** A frame on the stream overtakes one whose datagram is lost. */
  DATAGRAM_NOT_REPEATED_FIRST,
  LOST_RESPONSE_NOT_REPEATED,
  ANY_DATAGRAM_ACKNOWLEDGES,
  NO_READ_BARRIER,
  READ_OF_OPEN_GROUP,
  READ_OF_UNCOMMITTED_GROUP,
  SESSIONS_NOT_FLUSHED,
  SESSIONS_NOT_REPLAYED,
  NO_EXPIRY_FLOOR,
  NO_DEADLINE_CHECK,
  SESSION_RELEASED_EARLY,
  UNSLICED_TASKS,
  UNLIMITED_SWITCHES,
  VERSION_HINT_IGNORED,
  NO_PREFIX_RULE,
  NEW_NONCE_ON_RETRY,
  UNKNOWN_REPORTED_AS_NOT_APPLIED,
  RELEASE_WITHOUT_FLUSH,
  /** The inner parts of a split, which a halving does not have, lack the parent's sessions. */
  SPLIT_PARTS_WITHOUT_SESSIONS,
  SPLIT_PARTS_WITHOUT_CHANGES,
  SPLIT_PARTS_OVERLAP,
  MULTIWAY_SPLIT_BEFORE_FINALIZATION,
  MERGE_WITH_SESSIONS,
  MERGE_WITH_INHERITED_RUNS,
  MERGE_KEEPS_ONE_FLOOR,
  MERGE_WITHOUT_FLUSH,
  MERGE_REMOVES_USER_BOUND,
  /** An owner answers writes after its capture, while others have yet to capture. */
  SNAPSHOT_WITHOUT_HOLD,
  FLUSH_REPORTED_EARLY,
  FLUSHED_RECORDS_REPLAYED,
  LOG_RELEASED_EARLY,
  NO_RUN_CHECKSUM,
  TOMBSTONES_DROPPED_EARLY,
  STORE_FREED_DURING_LOAD,
  INTERVAL_EXCLUDES_LAST_KEY,
  COMBINED_FILTER_HIDES_KEYS,
  NO_FILE_ID_FLOOR,
  COORDINATOR_REPLY_BEFORE_COMMIT,
  NO_CLUSTER_CHECK,
  NEW_REDO_BEFORE_FINALIZATION,
  NEW_IDENTITY_BEFORE_FINALIZATION,
  NEW_METADATA_BEFORE_FINALIZATION,
  NO_NODE_CHECK,
  TABLE_CHANGE_NOT_AWAITED,
  CLOCK_VOTE_AMONG_RESPONDERS,
  CLOCK_VOTE_BY_NAME,
  LOCAL_CLOCK_TIMESTAMPS,
  FUTURE_TIMESTAMPS,
  UNREACHABLE_TABLE_NOT_FOUND,
  READ_RETRY_EXTENDS_DEADLINE,
  SLOW_SERVER_FILLS_BUFFER,
  TWO_SLOW_SERVERS_FILL_BUFFER,
  /** After a few failures, a client waits 50 s for its next attempt. */
  LONG_OUTAGE_BACKOFF,
  WRONG_PARITY,
  SHARDS_IN_ONE_RACK,
  SHARD_NOT_PROTECTED,
  MOVED_FILE_NOT_PROTECTED,
  MOVE_IGNORES_RACKS,
  MOVE_OF_RUN_THAT_A_SPLIT_SHARES,
  MOVE_NOT_SHARED_WITH_SNAPSHOTS,
  SNAPSHOT_ADOPTS_UNCOMMITTED_COPY,
  MOVE_BEFORE_FINALIZATION,
  SHARDS_NOT_REPAIRED,
  REPAIRED_SHARD_NOT_LISTED,
  MISSING_REPLICA_IS_EVIDENCE,
  MISSING_REPLICAS_NOT_REPORTED,
  UNCOMMITTED_CHANGES_SERVED,
  CHANGES_SERVED_WITHOUT_BARRIER,
  CHANGES_SERVED_BEFORE_PENDING,
  CHANGES_SERVED_AFTER_RELEASE,
  NO_TICK_AT_ASSIGNMENT,
  POSITIONS_CHANGED_BY_REPLAY,
  DUPLICATE_PENDING_CHANGE,
  WATERMARK_OF_PARTIAL_PAGE,
  MERGE_TAKES_LOWER_CHANGE_FLOOR,
  CHANGE_FILE_NOT_FLUSHED,
  COPY_POSITION_TOO_LOW,
  PURGE_KEEPS_CHANGES;

  /** Returns the edits that make up this bug. */
  List<Rewrite> createRewrites() {
    return switch (this) {
      case TAIL_NOT_COPIED -> List.of(createRewrite(), TAIL_NOT_CAPPED.createRewrite());
      // The owner keeps its log, so that the bug loses data and aborts no server.
      case MERGE_CUTS_CHAIN ->
          List.of(
              createRewrite(),
              prependCode(
                  "server.range.RangeLogPosition",
                  "onManifestCommit",
                  "if (unflushedReplay != null) return;"));
      case LOG_POSITION_STARTS_AT_OPEN ->
          List.of(
              createRewrite(),
              prependCode(
                  "server.range.RangeLogPosition",
                  "coverRecords",
                  "if (maxRowBytes.isEmpty()) return;"));
      case CHANGES_SERVED_AFTER_RELEASE ->
          List.of(
              createRewrite(),
              replaceUses("storage.RangeChanges", "readChanges", "isClosed", "$_ = false;"));
      default -> List.of(createRewrite());
    };
  }

  /** Runs {@code code} on the record of each new part that is neither a table's first nor last. */
  private static Rewrite editInnerParts(String code) {
    return replaceUses(
        "coordinator.placement.RangeSplitter",
        "splitReleasedRange",
        "createRange",
        "if (!$1.getStartKey().isEmpty() && !$1.getEndKey().isEmpty()) "
            + code
            + " $_ = $proceed($$);");
  }

  private Rewrite createRewrite() {
    return switch (this) {
      case NO_LOG_SYNC ->
          replaceUses(
              "segment.replica.LogReplicaStore",
              "createFile",
              "DIRECT_SYNC",
              "$_ = io.rowshard.runtime.Disk.Mode.DIRECT;");
      case NO_RUN_SYNC -> replaceUses("segment.replica.RunUpload", "publishFile", "sync", "");
      case NO_DIRECTORY_SYNC ->
          replaceUses("segment.replica.RunUpload", "publishFile", "syncDirectory", "");
      case RECYCLED_NAME_NOT_SYNCED ->
          replaceUses("segment.replica.RunFilePool", "renameFiles", "syncDirectory", "");
      case RECYCLED_RUN_NOT_RESTORED ->
          replaceBody("segment.format.RunDescriptor", "parse", "return null;");
      case RECYCLED_RUN_NOT_PURGED ->
          replaceBody("segment.replica.RunFilePool", "stopRecycling", "{}");
      case RECYCLED_RUN_BEFORE_FINALIZATION ->
          replaceUses("segment.replica.RunFilePool", "startUpload", "isEnabled", "$_ = true;");
      case COMMIT_AFTER_TWO_REPLICAS ->
          replaceUses(
              "segment.writer.OpenSegment",
              "callReplicas",
              "isComplete",
              "$_ = $0.getAcknowledgedCount() == 2;");
      case REPLY_BEFORE_COMMIT ->
          replaceUses(
              "server.write.WriteCall", "finishPart", "holdForAllRecords", "$1.onCommit();");
      case NO_FENCE -> replaceBody("segment.replica.LogAppender", "fence", "{}");
      case APPEND_AFTER_FINAL_RECORD -> replaceBody("segment.replica.LogAppender", "stop", "{}");
      case RELAY_IGNORES_REVOCATIONS ->
          replaceUses("segment.peer.LeaseGrantor", "relayConfirmations", "contains", "$_ = false;");
      case NO_FENCE_WAIT ->
          replaceUses("server.range.Range", "acceptsPendingRecords", "isFenced", "$_ = true;");
      case FENCED_LSN_NOT_RECORDED ->
          replaceBody("coordinator.service.CommitService", "recordFence", "{}");
      case ONLY_FIRST_LOG_FENCED -> fenceOnly("0, 1");
      case ONLY_LAST_LOG_FENCED -> fenceOnly("$_.size() - 1, $_.size()");
      case PENDING_LOGS_NOT_REPLAYED ->
          replaceBody("coordinator.metadata.Metadata", "hasSegments", "return false;");
      case PENDING_RECORDS_OUTSIDE_CHAIN ->
          replaceUses(
              "server.range.Range", "acceptsPendingRecords", "isOwnerInChain", "$_ = true;");
      case PENDING_RECORDS_NOT_APPLIED ->
          replaceUses("server.write.PendingRecords", "applyChunk", "applyRedos", "");
      case NO_PENDING_FLOOR_CHECK ->
          replaceBody("server.range.Range", "isExpiredInManifest", "return false;");
      case NO_PENDING_MARK_CHECK ->
          replaceUses("server.write.MutationRecord", "replay", "getHighestSequence", "$_ = 0L;");
      case PENDING_TIMESTAMPS_NOT_RAISED ->
          replaceBody("storage.RedoRecord", "raiseTimestamps", "{}");
      case PENDING_RECORD_ACKNOWLEDGES_UNKNOWN ->
          prependCode(
              "server.write.MutationApplier", "logPendingRecord", "$3 = mutation.getSequence();");
      case FLUSH_PASSES_PENDING_RECORD ->
          replaceUses("server.write.Flusher", "addRecord", "isReadable", "$_ = $0.isRecovered();");
      case RELEASE_WITH_PENDING_RECORDS ->
          replaceUses(
              "server.lifecycle.RangeReleaser", "releaseRange", "hasRecords", "$_ = false;");
      case TAIL_NOT_COPIED ->
          prependCode(
              "server.write.TailCopier", "copyTail", "$3 = java.util.Collections.emptyList();");
      case TAIL_NOT_CAPPED ->
          replaceUses("server.lifecycle.RangeHost", "findClosedLog", "isPresent", "$_ = false;");
      case TAIL_IN_LOG_ORDER -> changeTail("copy.setInt(offset + 12, $1.getEpoch());");
      case TAIL_FROM_SECOND_READ ->
          changeTail("if (index == $3.size() - 1 && next == end) copy.writerIndex(offset);");
      case OPEN_BEFORE_TAIL_SYNC ->
          replaceUses(
              "server.write.TailCopier",
              "copyTail",
              "holdForAllRecords",
              "$0.appendGroup(); $1.onCommit();");
      case SERVE_BEFORE_OPEN_COMMIT ->
          replaceUses(
              "server.lifecycle.RangeHost",
              "commitOpen",
              "commitRange",
              "$proceed($$); if ($1.getLogPosition().getUnflushedReplay() != null) applyPendingRecords($1);");
      case MERGE_CUTS_CHAIN ->
          replaceUses(
              "server.lifecycle.MetadataCommitter",
              "createManifest",
              "getUnflushedReplay",
              "$_ = range.isReadable() ? null : $proceed();");
      case REPLAY_NOT_DIRTY ->
          replaceUses(
              "server.write.Flusher",
              "addOpenedRange",
              "getMemtableLogBytes",
              "$_ = $0.getLastLsn() == 0L ? 0L : $proceed();");
      case REPLAY_NEVER_FLUSHED ->
          replaceBody("server.lifecycle.ReplayFlusher", "requestFlushes", "{}");
      case TAIL_COPY_RELEASED ->
          prependCode("server.range.RangeLogPosition", "addReplay", "$2 = $2 + 1L;");
      case LOG_POSITION_STARTS_AT_OPEN ->
          prependCode(
              "server.lifecycle.RangeHost",
              "commitOpen",
              "$1.getLogPosition().startAfter(groups.getCommittedLsn());");
      case CHAIN_REPLAYED_IN_READ_ORDER ->
          replaceUses(
              "server.lifecycle.ReplayQueue$Batch",
              "joinRecords",
              "values",
              "$_ = ((java.util.TreeMap) $0).descendingMap().values();");
      case CAPPED_LOG_NEEDS_EVIDENCE ->
          replaceBody("segment.recovery.LogRecovery", "hasKnownEnd", "return false;");
      case FILE_IN_ONE_RACK ->
          replaceBody("protocol.cluster.Topology", "getMinRackCount", "return 1;");
      case MISPLACED_FILES_NOT_REPORTED ->
          replaceBody("coordinator.metadata.MisplacedFiles", "countFiles", "return 0;");
      case RACK_REPAIRS_NEVER_RESUME ->
          prependCode(
              "storage.CompactionScheduler",
              "releaseSlot",
              "if ($1.name().equals(\"RACK_REPAIR\")) return;");
      case RESTARTED_REPLICA_TRUSTED ->
          replaceUses(
              "segment.replica.LogReplicaStore",
              "fence",
              "LOWER_BOUND",
              "$_ = io.rowshard.protocol.proto.FenceResponse.State.AUTHORITATIVE;");
      case DUPLICATE_DATAGRAM_DELIVERED ->
          replaceBody(
              "runtime.FrameSequencer", "isNextFrame", "return $1 <= receivedCount && !isClosed;");
      case EARLY_DATAGRAM_DELIVERED ->
          replaceBody(
              "runtime.FrameSequencer", "isNextFrame", "return $1 >= receivedCount && !isClosed;");
      case DATAGRAM_NOT_REPEATED_FIRST ->
          replaceUses("runtime.FrameSequencer", "send", "repeatMessage", "{}");
      case LOST_RESPONSE_NOT_REPEATED ->
          replaceUses(
              "runtime.DatagramServer$AcceptedConnection",
              "handleControlFrame",
              "repeatMessage",
              "{}");
      case ANY_DATAGRAM_ACKNOWLEDGES ->
          replaceBody(
              "runtime.FrameSequencer", "applyAcknowledgement", "unacknowledgedMessage = null;");
      case NO_READ_BARRIER ->
          replaceUses(
              "server.read.ReadProcessor$Read",
              "runStep",
              "holdForLsn",
              "if ($2 <= $0.getCommittedLsn()) { $1.onCommit(); } else { $proceed($$); }");
      case READ_OF_OPEN_GROUP ->
          prependCode(
              "server.write.GroupCommitter", "holdForLsn", "$2 = Math.min($2, appendedLsn);");
      case READ_OF_UNCOMMITTED_GROUP ->
          prependCode(
              "server.write.GroupCommitter", "holdForLsn", "if ($2 <= appendedLsn) { $2 = 0L; }");
      case SESSIONS_NOT_FLUSHED ->
          replaceBody("server.session.RangeSessions", "createCheckpoint", "return new byte[0];");
      case SESSIONS_NOT_REPLAYED ->
          prependCode(
              "server.write.MutationRecord",
              "replay",
              "$2 = new io.rowshard.server.session.RangeSessions(new byte[0], $3);");
      case NO_EXPIRY_FLOOR ->
          replaceBody("server.session.RangeSessions", "isExpired", "return false;");
      case NO_DEADLINE_CHECK ->
          prependCode("server.write.MutationApplier", "findRefusal", "$2 = true;");
      case SESSION_RELEASED_EARLY ->
          replaceBody(
              "client.internal.write.PendingWriteTracker", "hasUnansweredAttempt", "return false;");
      case UNSLICED_TASKS ->
          replaceUses(
              "server.admission.FairScheduler",
              "runStep",
              "quantumNanos",
              "$_ = Long.MAX_VALUE / 2;");
      case NO_PREFIX_RULE ->
          replaceUses(
              "client.internal.write.WriteCall",
              "addPrefix",
              "getHead",
              "$_ = $proceed(); if ($_.attemptCount == 1 && $_.nextInRange != null) { $_.attemptCount++; $_ = $_.nextInRange; }");
      case NEW_NONCE_ON_RETRY ->
          replaceUses(
              "client.internal.write.WriteSender",
              "sendRequest",
              "session",
              "$_ = new java.util.UUID(loop.getRandom().nextLong(), 0L);");
      case UNKNOWN_REPORTED_AS_NOT_APPLIED ->
          prependCode(
              "client.internal.write.PendingWriteTracker", "fail", "$1.unansweredCount = 0;");
      case RELEASE_WITHOUT_FLUSH ->
          replaceUses("server.lifecycle.RangeReleaser", "close", "flush", "$2.run();");
      case SPLIT_PARTS_WITHOUT_SESSIONS ->
          editInnerParts("$1.getManifestBuilder().setIgnoresCheckpoint(true);");
      case SPLIT_PARTS_WITHOUT_CHANGES -> editInnerParts("$1.getManifestBuilder().clearChanges();");
      case SPLIT_PARTS_OVERLAP -> editInnerParts("$1.clearEndKey();");
      case MULTIWAY_SPLIT_BEFORE_FINALIZATION ->
          replaceBody("server.lifecycle.AutomaticSplitter", "isMultiwayEnabled", "return true;");
      case MERGE_WITH_SESSIONS ->
          replaceBody("server.session.RangeSessions", "isEmpty", "return true;");
      case MERGE_WITH_INHERITED_RUNS ->
          replaceBody("storage.LsmRangeStore", "hasInheritedRuns", "return false;");
      case MERGE_KEEPS_ONE_FLOOR ->
          replaceBody("server.session.RangeSessions", "raiseFloors", "{}");
      case MERGE_WITHOUT_FLUSH ->
          replaceUses("server.lifecycle.RangeMerger", "closeRanges", "flush", "$2.run();");
      case MERGE_REMOVES_USER_BOUND ->
          replaceUses(
              "coordinator.placement.Assigner", "mergeRanges", "getAutomaticStart", "$_ = true;");
      case SNAPSHOT_WITHOUT_HOLD ->
          replaceBody("server.write.GroupCommitter", "suspendReplies", "{}");
      case FLUSH_REPORTED_EARLY ->
          prependCode("server.range.RangeLogPosition", "onFreeze", "flushedLsn = lastLsn;");
      case FLUSHED_RECORDS_REPLAYED ->
          replaceUses(
              "server.lifecycle.ReplayQueue$Request", "createFilter", "flushedLsn", "$_ = 0L;");
      case LOG_RELEASED_EARLY ->
          replaceBody(
              "server.range.RangeLogPosition", "getFirstNeededLsn", "return Long.MAX_VALUE;");
      case NO_RUN_CHECKSUM ->
          replaceBody("segment.format.RunFormat", "findInvalidBlock", "return -1L;");
      case TOMBSTONES_DROPPED_EARLY ->
          replaceUses("storage.RunWriteJob", "chooseMode", "isEmpty", "$_ = true;");
      case STORE_FREED_DURING_LOAD ->
          replaceUses(
              "storage.RangeLoader",
              "startRound",
              "runTask",
              "$_ = (java.util.concurrent.CompletableFuture) $1.get();");
      case INTERVAL_EXCLUDES_LAST_KEY ->
          // Only before a gap, so that the first and last key of each run stay visible.
          replaceUses(
              "storage.run.KeyIntervals",
              "findNextInterval",
              "compareWithBound",
              "$_ = $proceed($$); if ($_ == 0 && $2 < 2 * getCount() - 3) $_ = 1;");
      case COMBINED_FILTER_HIDES_KEYS ->
          replaceBody(
              "storage.run.FilterGroup", "findCandidateRuns", "return new java.util.BitSet();");
      case NO_CLUSTER_CHECK ->
          replaceBody("protocol.rpc.VerifiedConnection", "findMismatch", "return null;");
      case NO_NODE_CHECK ->
          replaceBody("protocol.rpc.ClusterNetwork", "isOtherNode", "return false;");
      case TABLE_CHANGE_NOT_AWAITED ->
          replaceBody("coordinator.service.TableChangeEnforcer", "findWaitReason", "return null;");
      case CLOCK_VOTE_AMONG_RESPONDERS ->
          prependCode("coordinator.clock.ClockVote", "addProcess", "if ($3 == null) return;");
      case CLOCK_VOTE_BY_NAME ->
          prependCode(
              "coordinator.clock.ClockVote",
              "addProcess",
              "$1 = io.rowshard.coordinator.clock.ClockVote.Role.SERVER;");
      case LOCAL_CLOCK_TIMESTAMPS ->
          replaceBody(
              "server.cluster.TimestampClock",
              "chooseTimestampMillis",
              "return Math.max($1, loop.getWallClockMillis());");
      case FUTURE_TIMESTAMPS ->
          replaceBody(
              "server.cluster.TimestampClock", "chooseTimestampMillis", "return $1 + 5000L;");
      case UNREACHABLE_TABLE_NOT_FOUND ->
          replaceUses(
              "client.internal.Operation",
              "expire",
              "TIMEOUT",
              "$_ = io.rowshard.client.ErrorCode.TABLE_NOT_FOUND;");
      case READ_RETRY_EXTENDS_DEADLINE ->
          prependCode(
              "client.internal.Operation",
              "startAttempt",
              "if (attemptCount == 1) extendDeadline();");
      case SLOW_SERVER_FILLS_BUFFER -> failWritesWithSlowServers(1);
      case TWO_SLOW_SERVERS_FILL_BUFFER -> failWritesWithSlowServers(2);
      case LONG_OUTAGE_BACKOFF ->
          replaceUses(
              "client.internal.RetrySchedule",
              "recordRefusal",
              "nextLong",
              "$_ = $proceed($$); if (failureCount > 5) $_ = 50000000000L;");
      case WRONG_PARITY ->
          replaceUses("segment.format.ReedSolomon", "computeCoefficients", "gfInvertMatrix", "");
      case SHARDS_IN_ONE_RACK ->
          replaceUses("protocol.cluster.ShardHolders", "tryAdd", "getRackId", "$_ = $1;");
      case SHARD_NOT_PROTECTED ->
          replaceBody(
              "segment.writer.RunWriter",
              "setHolders",
              "{ replicas = $1; if ($1.size() == 1) writer.fileIds().release(fileId); }");
      case MOVED_FILE_NOT_PROTECTED ->
          replaceBody(
              "segment.writer.RunWriter",
              "setHolders",
              "{ replicas = $1; if ($1.size() > 1) writer.fileIds().release(fileId); }");
      case MOVE_IGNORES_RACKS ->
          replaceBody(
              "protocol.cluster.Replicas",
              "isSafeMove",
              "return new java.util.HashSet($2).size() == $2.size() && !$2.equals($1.getServerIdsList());");
      case MOVE_OF_RUN_THAT_A_SPLIT_SHARES ->
          replaceBody("coordinator.placement.MovableFiles$Candidate", "canCopy", "return true;");
      case MOVE_NOT_SHARED_WITH_SNAPSHOTS ->
          replaceBody("coordinator.placement.SnapshotRunCopies", "recordCopy", "{}");
      case SNAPSHOT_ADOPTS_UNCOMMITTED_COPY ->
          replaceBody("coordinator.placement.SnapshotRunCopies", "isUsable", "return true;");
      case MOVE_BEFORE_FINALIZATION ->
          replaceBody("coordinator.placement.FileMover", "isEnabled", "return true;");
      case SHARDS_NOT_REPAIRED ->
          replaceBody("segment.writer.ShardRepairPolicy", "needsRepair", "return false;");
      case REPAIRED_SHARD_NOT_LISTED ->
          replaceUses(
              "segment.writer.ShardRepairer", "buildRepairedFile", "setShardIds", "$_ = $0;");
      case MISSING_REPLICA_IS_EVIDENCE ->
          replaceBody("segment.recovery.SegmentEvidence", "hasEvidence", "return $1.hasOutcome();");
      case MISSING_REPLICAS_NOT_REPORTED ->
          replaceUses(
              "coordinator.replica.ReplicaAuditor$Check",
              "storeResult",
              "getMissingFileIdsList",
              "$_ = java.util.Collections.emptyList();");
      case NEW_REDO_BEFORE_FINALIZATION ->
          replaceBody(
              "storage.MutationEvaluator",
              "startRecord",
              "{ record.clear($1); record.setCellTime($3); }");
      case NEW_IDENTITY_BEFORE_FINALIZATION ->
          replaceUses("coordinator.service.WatchService", "createHeader", "getNumber", "$_ = 2;");
      case NEW_METADATA_BEFORE_FINALIZATION ->
          prependCode("coordinator.metadata.Metadata", "raiseFormatVersion", "$1 = 5;");
      case UNLIMITED_SWITCHES ->
          replaceBody("segment.writer.LatenessPolicy", "getDelayNanos", "return baseNanos;");
      case VERSION_HINT_IGNORED ->
          replaceBody("client.internal.routing.Locator", "recordAnnouncement", "return false;");
      case UNCOMMITTED_CHANGES_SERVED, CHANGES_SERVED_WITHOUT_BARRIER ->
          replaceUses(
              "server.stream.ChangeService", "handleRead", "holdForAllRecords", "$1.onCommit();");
      case CHANGES_SERVED_BEFORE_PENDING ->
          replaceBody(
              "server.stream.ChangeService",
              "servesChanges",
              "return $1.isReadable() || $1.getState() == io.rowshard.server.range.Range.State.OPENING;");
      case CHANGES_SERVED_AFTER_RELEASE ->
          replaceBody(
              "server.stream.ChangeService",
              "servesChanges",
              "return $1.isReadable() || $1.getState() == io.rowshard.server.range.Range.State.RELEASING;");
      case NO_TICK_AT_ASSIGNMENT ->
          replaceUses("coordinator.metadata.Metadata", "buildAssignment", "setTick", "$_ = $0;");
      case POSITIONS_CHANGED_BY_REPLAY ->
          prependCode(
              "storage.RedoRecord",
              "replayInto",
              "if (getFormatVersion() == 5) io.rowshard.storage.entry.Bytes.setLong(bytes.getArray(), 9, io.rowshard.storage.entry.Bytes.getLong(bytes.getArray(), 9) + (1L << 27));");
      case DUPLICATE_PENDING_CHANGE -> NO_PENDING_MARK_CHECK.createRewrite();
      case WATERMARK_OF_PARTIAL_PAGE ->
          replaceUses("server.stream.ChangeService$Call", "readSpan", "isComplete", "$_ = true;");
      case MERGE_TAKES_LOWER_CHANGE_FLOOR ->
          replaceUses("storage.RangeChanges", "addToManifest", "max", "$_ = $1;");
      case CHANGE_FILE_NOT_FLUSHED ->
          replaceBody(
              "storage.RangeChanges",
              "flushJournal",
              "return java.util.concurrent.CompletableFuture.completedFuture(null);");
      case COPY_POSITION_TOO_LOW ->
          replaceBody("storage.RangeChanges", "getCurrentPosition", "return getFloorPosition();");
      case PURGE_KEEPS_CHANGES -> replaceBody("storage.RangeChanges", "startPurge", "{}");
      case NO_FILE_ID_FLOOR ->
          replaceUses(
              "coordinator.metadata.Metadata",
              "isGarbage",
              "getFileIdFloor",
              "$_ = Long.MAX_VALUE;");
      case COORDINATOR_REPLY_BEFORE_COMMIT ->
          replaceBody(
              "coordinator.metadata.GroupCommitter",
              "respondAfterCommit",
              "$1.respond($2.apply(getCommittedVersion()));");
    };
  }

  private static Rewrite failWritesWithSlowServers(int serverCount) {
    return prependCode(
        "client.internal.write.WriteRouter",
        "routeWrite",
        """
        {
          int slowCount = 0;
          for (java.util.Iterator all = sender.getServers().iterator(); $1.tableId == 0 && all.hasNext(); ) {
            long sendNanos = ((io.rowshard.client.internal.write.ServerQueue) all.next()).getOldestRequestNanos();
            if (sendNanos < context.getNowNanos() - 100000000L) slowCount++;
          }
          if (slowCount >= %d) {
            tracker.fail($1, io.rowshard.client.ErrorCode.BUFFER_FULL, "injected");
            return;
          }
        }
        """
            .formatted(serverCount));
  }

  /** Runs {@code code} for the record from {@code offset} to {@code next} of each {@code copy}. */
  private static Rewrite changeTail(String code) {
    return prependCode(
        "server.write.TailCopier",
        "copyTail",
        """
        {
          java.util.List copies = new java.util.ArrayList();
          for (int index = 0; index < $3.size(); index++) {
            io.netty.buffer.ByteBuf copy = io.netty.buffer.Unpooled.copiedBuffer((io.netty.buffer.ByteBuf) $3.get(index));
            int end = copy.writerIndex();
            for (int offset = 0; offset < end; ) {
              int next = offset + copy.getInt(offset);
              %s
              offset = next;
            }
            if (copy.isReadable()) copies.add(copy);
          }
          $3 = copies;
        }
        """
            .formatted(code));
  }

  private static Rewrite fenceOnly(String subListBounds) {
    return replaceUses(
        "server.lifecycle.RangeOpener$Recovery",
        "fenceLogs",
        "closedLogs",
        "$_ = $proceed(); $_ = $_.subList(" + subListBounds + ");");
  }
}
