package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.FaultType.BIT_FLIPS;
import static io.rowshard.testing.simulation.FaultType.CLEAN_STOP;
import static io.rowshard.testing.simulation.FaultType.CLIENT_CLOSE;
import static io.rowshard.testing.simulation.FaultType.CLUSTER_POWER_LOSS;
import static io.rowshard.testing.simulation.FaultType.COORDINATORS_UNREACHABLE;
import static io.rowshard.testing.simulation.FaultType.COORDINATOR_CRASH;
import static io.rowshard.testing.simulation.FaultType.CRASH_AFTER_FLUSH_COMMIT;
import static io.rowshard.testing.simulation.FaultType.CRASH_AFTER_READ;
import static io.rowshard.testing.simulation.FaultType.CRASH_IN_TAIL_COPY;
import static io.rowshard.testing.simulation.FaultType.DELAYED_CAPTURE;
import static io.rowshard.testing.simulation.FaultType.DELAYED_FIRST_FLUSH;
import static io.rowshard.testing.simulation.FaultType.DELAYED_REPLAY;
import static io.rowshard.testing.simulation.FaultType.DIVERGENT_TAIL;
import static io.rowshard.testing.simulation.FaultType.EMPTY_DISK;
import static io.rowshard.testing.simulation.FaultType.FALSE_SUSPICION;
import static io.rowshard.testing.simulation.FaultType.FOREIGN_CLIENT;
import static io.rowshard.testing.simulation.FaultType.FOREIGN_DISK;
import static io.rowshard.testing.simulation.FaultType.FRAME_LOSS;
import static io.rowshard.testing.simulation.FaultType.LATE_FRAMES;
import static io.rowshard.testing.simulation.FaultType.LATE_FRAMES_OF_CRASHED_CLIENT;
import static io.rowshard.testing.simulation.FaultType.MIXED_DISK_FAULTS;
import static io.rowshard.testing.simulation.FaultType.RACK_PARTITION;
import static io.rowshard.testing.simulation.FaultType.SERVER_ISOLATION;
import static io.rowshard.testing.simulation.FaultType.SERVER_KILL;
import static io.rowshard.testing.simulation.FaultType.SHARD_LOSS;
import static io.rowshard.testing.simulation.FaultType.SLOW_DISK;
import static io.rowshard.testing.simulation.FaultType.SLOW_METADATA;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.rowshard.testing.bytecode.RewritingClassLoader;
import io.rowshard.testing.history.Violation.Kind;
import io.rowshard.testing.history.ViolationError;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** The simulation reports the expected violation for each bug, on a seed that passes without it. */
@Order(1) // The longest class starts first, and the others fill the threads that it leaves idle.
@Execution(CONCURRENT)
final class InjectedBugTest {
  private static final SeedRunner CORRECT_RUNNER = SeedRunner.create(List.of());
  private static final int MAX_SEED_COUNT = 1_000;
  private static final int MAX_SCENARIO_SEED_COUNT = 20;

  /** A scripted test, and a part of the message with which a bug makes it fail. */
  private record ScenarioTest(Class<?> testClass, String methodName, String expectedMessage) {
    ScenarioTest(Class<?> testClass, String methodName) {
      this(testClass, methodName, "[the value");
    }
  }

  @ParameterizedTest
  @MethodSource("listBugsOfRandomSeeds")
  void simulationCatchesBug(InjectedBug bug) throws IOException {
    SeedRunner runner = SeedRunner.create(bug.createRewrites());
    List<FaultType> faults = getExposingFaults(bug);
    Set<Kind> expectedKinds = getExpectedViolations(bug);
    LongPredicate catchesBug =
        seed -> {
          try {
            runner.runSeed(seed, faults);
            return false;
          } catch (AssertionError caught) {
            // Neither a node's abort nor a rewrite that does not link shows that a check works.
            return !Collections.disjoint(ViolationError.findKinds(caught), expectedKinds);
          }
        };

    long seed = BugSeeds.findSeed(bug, MAX_SEED_COUNT, catchesBug);

    CORRECT_RUNNER.runSeed(seed, faults);
  }

  @ParameterizedTest
  @MethodSource("listBugsOfScenarios")
  void scenarioCatchesBug(InjectedBug bug) throws NoSuchMethodException {
    ScenarioTest scenario = requireNonNull(findExposingScenario(bug));
    Class<?> copy =
        new RewritingClassLoader(bug.createRewrites(), List.of()).loadCopy(scenario.testClass());
    Constructor<?> constructor = copy.getDeclaredConstructor(long.class);
    constructor.setAccessible(true);
    Method test = copy.getDeclaredMethod(scenario.methodName());

    assertThatThrownBy(
            () -> {
              for (long seed = 1; seed <= MAX_SCENARIO_SEED_COUNT; seed++) {
                ReflectionSupport.invokeMethod(test, constructor.newInstance(seed));
              }
            })
        .hasMessageContaining(scenario.expectedMessage());
  }

  private static Stream<InjectedBug> listBugsOfRandomSeeds() {
    return Stream.of(InjectedBug.values()).filter(bug -> findExposingScenario(bug) == null);
  }

  private static Stream<InjectedBug> listBugsOfScenarios() {
    return Stream.of(InjectedBug.values()).filter(bug -> findExposingScenario(bug) != null);
  }

  /** Returns the test for a bug that most random seeds miss. */
  private static @Nullable ScenarioTest findExposingScenario(InjectedBug bug) {
    Class<?> pending = PendingWriteScenarioTest.class;
    Class<?> merge = RangeMergeScenarioTest.class;
    Class<?> replay = UnflushedReplayScenarioTest.class;
    Class<?> stream = ChangeStreamScenarioTest.class;
    Class<?> move = FileMoveScenarioTest.class;
    return switch (bug) {
      case DUPLICATE_DATAGRAM_DELIVERED,
          EARLY_DATAGRAM_DELIVERED,
          DATAGRAM_NOT_REPEATED_FIRST,
          LOST_RESPONSE_NOT_REPEATED ->
          new ScenarioTest(
              DatagramScenarioTest.class, "framesArriveOnceAndInOrderUnderAllFaults", "sequence");
      case ANY_DATAGRAM_ACKNOWLEDGES ->
          new ScenarioTest(
              DatagramScenarioTest.class,
              "lateResponseDoesNotAcknowledgeALaterRequest",
              "sequence");
      case MOVE_OF_RUN_THAT_A_SPLIT_SHARES ->
          new ScenarioTest(move, "runsThatASplitSharesAreNotDuplicated", "the stored bytes");
      case MOVE_NOT_SHARED_WITH_SNAPSHOTS ->
          new ScenarioTest(move, "snapshotsFollowTheMovesOfTheirRuns", "the stored bytes");
      case MOVE_IGNORES_RACKS ->
          new ScenarioTest(
              move, "shardsFillLargerDisksInProportionAndKeepTheirRacks", "lie in the racks");
      case MOVE_BEFORE_FINALIZATION ->
          new ScenarioTest(move, "noFileMovesBeforeTheUpgradeIsFinalized", "the moves");
      case READ_OF_UNCOMMITTED_GROUP ->
          new ScenarioTest(
              VisibilityScenarioTest.class,
              "readWaitsForAGroupOfItsRowThatIsNotTheLastOfItsRange",
              "the get of an uncommitted row");
      case REPLAY_NEVER_FLUSHED ->
          new ScenarioTest(
              replay, "idleRangeFlushesItsReplayAndReleasesTheClosedLog", "the closed log");
      case MERGE_CUTS_CHAIN -> new ScenarioTest(replay, "manifestOfARepairKeepsTheReplay");
      case TAIL_NOT_CAPPED -> new ScenarioTest(replay, "tailOfAClosedSessionIsReplayedOnce");
      case TAIL_IN_LOG_ORDER, CHAIN_REPLAYED_IN_READ_ORDER, LOG_POSITION_STARTS_AT_OPEN ->
          new ScenarioTest(replay, "pendingPutStaysNewerThanTheTailThatIsCopiedAfterIt");
      case TAIL_COPY_RELEASED -> new ScenarioTest(replay, "logKeepsTheCopyWhileOtherRangesFlush");
      case CAPPED_LOG_NEEDS_EVIDENCE ->
          new ScenarioTest(
              replay, "restartAfterTheLossOfAServerNeedsNoOperator", "the write after the restart");
      case RELAY_IGNORES_REVOCATIONS ->
          new ScenarioTest(LeaseRelayScenarioTest.class, "relayWithAnOldMapRenewsNoRevokedLease");
      case NO_FENCE_WAIT, ONLY_FIRST_LOG_FENCED ->
          new ScenarioTest(pending, "lastLogOfTheChainIsFenced");
      case CHANGES_SERVED_WITHOUT_BARRIER ->
          new ScenarioTest(stream, "evictedOwnerThatOnlyTheReaderReachesGivesNoWatermark");
      case CHANGES_SERVED_AFTER_RELEASE ->
          new ScenarioTest(stream, "formerOwnerThatMissesItsReleaseServesNoLaterPosition");
      case DUPLICATE_PENDING_CHANGE ->
          new ScenarioTest(stream, "pendingDuplicateIsNotDeliveredAndDelaysNoWatermark");
      case WATERMARK_OF_PARTIAL_PAGE ->
          new ScenarioTest(stream, "readerThatIsDisconnectedAfterEachPageCatchesUp");
      case CHANGES_SERVED_BEFORE_PENDING ->
          new ScenarioTest(stream, "pendingPutIsDeliveredToAReaderThatPollsDuringTheOpen");
      case MERGE_TAKES_LOWER_CHANGE_FLOOR ->
          new ScenarioTest(stream, "cursorBehindEitherFloorOfAMergedRangeExpires");
      case PURGE_KEEPS_CHANGES ->
          new ScenarioTest(
              ChangeRetentionScenarioTest.class,
              "purgeErasesRetainedChangesAfterTheActiveReaderHasThem");
      case FENCED_LSN_NOT_RECORDED ->
          new ScenarioTest(pending, "groupWrittenAfterTheFenceIsNeverAdopted");
      case ONLY_LAST_LOG_FENCED -> new ScenarioTest(pending, "firstLogOfTheChainIsFenced");
      case PENDING_RECORDS_OUTSIDE_CHAIN ->
          new ScenarioTest(pending, "chainHasAtMostTwoPendingLogsAndLosesNoPut");
      case NO_PENDING_FLOOR_CHECK -> new ScenarioTest(pending, "putOfAnExpiredSessionIsRefused");
      case NO_PENDING_MARK_CHECK ->
          new ScenarioTest(pending, "retryOfAnAppliedPutOverwritesNothing");
      case PENDING_TIMESTAMPS_NOT_RAISED ->
          new ScenarioTest(pending, "expiryOfAPendingPutRevealsNoOlderValue");
      case FLUSH_PASSES_PENDING_RECORD -> new ScenarioTest(pending, "noFlushPassesAPendingRecord");
      case RELEASE_WITH_PENDING_RECORDS ->
          new ScenarioTest(pending, "ownerThatCannotOpenTheRangePassesItsPendingRecordsOn");
      case RECYCLED_NAME_NOT_SYNCED ->
          new ScenarioTest(RecycledRunScenarioTest.class, "flushSurvivesTheLossOfAllItsRenames");
      case RECYCLED_RUN_NOT_PURGED ->
          new ScenarioTest(
              RecycledRunScenarioTest.class, "purgeRemovesRecycledFiles", "[the files");
      case RELEASE_WITHOUT_FLUSH ->
          new ScenarioTest(FlushScenarioTest.class, "moveKeepsTheWritesThatFollowItsFirstFlush");
      case SPLIT_PARTS_WITHOUT_SESSIONS, SPLIT_PARTS_WITHOUT_CHANGES ->
          new ScenarioTest(MultiwaySplitScenarioTest.class, "formerOwnerLosesPowerAtTheCommit");
      case SPLIT_PARTS_OVERLAP ->
          new ScenarioTest(
              MultiwaySplitScenarioTest.class,
              "formerOwnerLosesPowerAtTheCommit",
              "ranges overlap");
      case MULTIWAY_SPLIT_BEFORE_FINALIZATION ->
          new ScenarioTest(
              MultiwaySplitScenarioTest.class, "rangeOnlyHalvesUntilTheUpgradeIsFinalized");
      case MERGE_WITH_SESSIONS -> new ScenarioTest(merge, "markOfOneRangeHidesNoPutOfTheOther");
      case MERGE_WITHOUT_FLUSH ->
          new ScenarioTest(merge, "unflushedIdempotencyKeyOutlivesTheMerge");
      case MERGE_WITH_INHERITED_RUNS -> new ScenarioTest(merge, "deletedRowDoesNotReturn");
      case MERGE_KEEPS_ONE_FLOOR -> new ScenarioTest(merge, "requestOlderThanEitherFloorIsRefused");
      case MERGE_REMOVES_USER_BOUND ->
          new ScenarioTest(merge, "automaticBoundThatAUserChoosesTooStays");
      case FLUSHED_RECORDS_REPLAYED ->
          new ScenarioTest(FlushScenarioTest.class, "flushedPutIsNotReplayedOverALaterOne");
      case CLOCK_VOTE_AMONG_RESPONDERS ->
          new ScenarioTest(
              WrongClockScenarioTest.class, "cellOutlastsAPartitionWithOnlyClocksAhead");
      case CLOCK_VOTE_BY_NAME ->
          new ScenarioTest(
              WrongClockScenarioTest.class, "cellOutlastsWrongClocksOnThreeSharedMachines");
      case LOCAL_CLOCK_TIMESTAMPS ->
          new ScenarioTest(WrongClockScenarioTest.class, "ownerClockIsAheadDuringOnePut");
      case TWO_SLOW_SERVERS_FILL_BUFFER ->
          new ScenarioTest(
              FaultIsolationScenarioTest.class,
              "twoPausedServersFailNoWriteToOtherRanges",
              Kind.HEALTHY_RANGE_STALLED.name());
      case UNLIMITED_SWITCHES ->
          new ScenarioTest(
              CpuStealScenarioTest.class,
              "stallsOfAllServersCauseFewSwitchesAndNoEviction",
              "the late switches");
      case VERSION_HINT_IGNORED ->
          new ScenarioTest(
              AnnouncedFailoverScenarioTest.class,
              "sparseClientsLeaveAnEvictedServerAfterOneSlowReply",
              "the latency of the put");
      case NO_NODE_CHECK ->
          new ScenarioTest(
              AddressSwapScenarioTest.class,
              "runningClientLeavesTheWrongServer",
              "the write after the correction");
      case STORE_FREED_DURING_LOAD ->
          new ScenarioTest(
              StoreClosureScenarioTest.class,
              "dropDuringALoadOfColdCountersStopsNoServer",
              "a memtable is used after its release");
      default -> null;
    };
  }

  private static Set<Kind> getExpectedViolations(InjectedBug bug) {
    return switch (bug) {
      case NO_LOG_SYNC,
          COMMIT_AFTER_TWO_REPLICAS,
          REPLY_BEFORE_COMMIT,
          NO_FENCE,
          APPEND_AFTER_FINAL_RECORD,
          RESTARTED_REPLICA_TRUSTED,
          FLUSH_REPORTED_EARLY,
          LOG_RELEASED_EARLY ->
          Set.of(Kind.LOST_WRITE);
      case TOMBSTONES_DROPPED_EARLY ->
          Set.of(Kind.LOST_WRITE, Kind.STALE_READ, Kind.NOT_LINEARIZABLE);
      case PENDING_LOGS_NOT_REPLAYED, PENDING_RECORDS_NOT_APPLIED -> Set.of(Kind.LOST_WRITE);
      case TAIL_NOT_COPIED, TAIL_FROM_SECOND_READ, SERVE_BEFORE_OPEN_COMMIT ->
          Set.of(Kind.LOST_WRITE, Kind.NOT_LINEARIZABLE);
      case REPLAY_NOT_DIRTY -> Set.of(Kind.INVALID_METADATA, Kind.INCONSISTENT_CUT);
      case OPEN_BEFORE_TAIL_SYNC -> Set.of(Kind.UNSYNCED_REPLAY);
      case PENDING_RECORD_ACKNOWLEDGES_UNKNOWN -> Set.of(Kind.NOT_APPLIED_VISIBLE);
      case READ_OF_OPEN_GROUP -> Set.of(Kind.STALE_READ, Kind.NOT_LINEARIZABLE);
      case INTERVAL_EXCLUDES_LAST_KEY -> Set.of(Kind.LOST_WRITE, Kind.STALE_READ);
      case NO_READ_BARRIER -> Set.of(Kind.LOST_WRITE, Kind.STALE_READ);
      case SESSIONS_NOT_FLUSHED,
          SESSIONS_NOT_REPLAYED,
          NO_EXPIRY_FLOOR,
          SESSION_RELEASED_EARLY,
          COMBINED_FILTER_HIDES_KEYS,
          NEW_NONCE_ON_RETRY ->
          Set.of(Kind.DUPLICATE_EFFECT);
      case FILE_IN_ONE_RACK, SHARDS_IN_ONE_RACK -> Set.of(Kind.TOO_FEW_RACKS);
      case MISPLACED_FILES_NOT_REPORTED -> Set.of(Kind.FALSE_HEALTH);
      case RACK_REPAIRS_NEVER_RESUME -> Set.of(Kind.NO_RECOVERY);
      case RECYCLED_RUN_NOT_RESTORED -> Set.of(Kind.LIVE_FILE_DELETED);
      case RECYCLED_RUN_BEFORE_FINALIZATION -> Set.of(Kind.EARLY_FORMAT);
      case NEW_REDO_BEFORE_FINALIZATION,
          NEW_IDENTITY_BEFORE_FINALIZATION,
          NEW_METADATA_BEFORE_FINALIZATION ->
          Set.of(Kind.EARLY_FORMAT);
      case UNCOMMITTED_CHANGES_SERVED, POSITIONS_CHANGED_BY_REPLAY, COPY_POSITION_TOO_LOW ->
          Set.of(Kind.WRONG_CHANGE);
      case NO_TICK_AT_ASSIGNMENT, CHANGE_FILE_NOT_FLUSHED -> Set.of(Kind.MISSING_CHANGE);
      case NO_CLUSTER_CHECK -> Set.of(Kind.FOREIGN_CLUSTER);
      case TABLE_CHANGE_NOT_AWAITED -> Set.of(Kind.CHANGE_NOT_ENFORCED);
      case SNAPSHOT_WITHOUT_HOLD -> Set.of(Kind.INCONSISTENT_CUT);
      case UNSLICED_TASKS -> Set.of(Kind.LONG_STEP);
      case FUTURE_TIMESTAMPS -> Set.of(Kind.WRONG_TIMESTAMP);
      case UNREACHABLE_TABLE_NOT_FOUND -> Set.of(Kind.INVALID_OUTCOME);
      case READ_RETRY_EXTENDS_DEADLINE -> Set.of(Kind.LATE_OUTCOME);
      case SLOW_SERVER_FILLS_BUFFER -> Set.of(Kind.HEALTHY_RANGE_STALLED);
      case NO_DEADLINE_CHECK -> Set.of(Kind.LATE_WRITE);
      case MISSING_REPLICA_IS_EVIDENCE -> Set.of(Kind.LOST_WRITE);
      case MISSING_REPLICAS_NOT_REPORTED -> Set.of(Kind.FALSE_HEALTH);
      case NO_PREFIX_RULE -> Set.of(Kind.LOST_WRITE, Kind.CLIENT_ORDER);
      case UNKNOWN_REPORTED_AS_NOT_APPLIED -> Set.of(Kind.NOT_APPLIED_VISIBLE);

      case NO_RUN_SYNC, NO_DIRECTORY_SYNC, LONG_OUTAGE_BACKOFF -> Set.of(Kind.NO_RECOVERY);
      // A flipped bit mostly breaks the decoding of a block, so that its rows stay unreadable.
      case NO_RUN_CHECKSUM, WRONG_PARITY -> Set.of(Kind.CORRUPT_ROW, Kind.NO_RECOVERY);
      case SHARDS_NOT_REPAIRED -> Set.of(Kind.NO_RECOVERY);
      case REPAIRED_SHARD_NOT_LISTED -> Set.of(Kind.NO_RECOVERY, Kind.FALSE_HEALTH);
      case MOVED_FILE_NOT_PROTECTED, SNAPSHOT_ADOPTS_UNCOMMITTED_COPY ->
          Set.of(Kind.LIVE_FILE_DELETED, Kind.INVALID_METADATA);
      case NO_FILE_ID_FLOOR, COORDINATOR_REPLY_BEFORE_COMMIT, SHARD_NOT_PROTECTED ->
          Set.of(Kind.LIVE_FILE_DELETED, Kind.INVALID_METADATA);
      default -> throw new IllegalArgumentException("bug=" + bug + " needs a case or a scenario");
    };
  }

  /** Seeds with all faults find each bug too, but these need fewer. */
  private static List<FaultType> getExposingFaults(InjectedBug bug) {
    return switch (bug) {
      case NO_LOG_SYNC, NO_RUN_SYNC, NO_DIRECTORY_SYNC, REPLY_BEFORE_COMMIT ->
          List.of(CLUSTER_POWER_LOSS);
      case RECYCLED_RUN_NOT_RESTORED -> List.of(CLUSTER_POWER_LOSS);
      case RECYCLED_RUN_BEFORE_FINALIZATION -> List.of(CLIENT_CLOSE);
      case COMMIT_AFTER_TWO_REPLICAS -> List.of(SLOW_DISK, SERVER_KILL);
      case NEW_REDO_BEFORE_FINALIZATION,
          NEW_IDENTITY_BEFORE_FINALIZATION,
          NEW_METADATA_BEFORE_FINALIZATION ->
          List.of(CLIENT_CLOSE);
      case UNCOMMITTED_CHANGES_SERVED -> List.of(CRASH_AFTER_READ);
      case POSITIONS_CHANGED_BY_REPLAY,
          NO_TICK_AT_ASSIGNMENT,
          CHANGE_FILE_NOT_FLUSHED,
          COPY_POSITION_TOO_LOW ->
          List.of(SERVER_KILL);
      case NO_CLUSTER_CHECK -> List.of(FOREIGN_CLIENT, FOREIGN_DISK);
      case TABLE_CHANGE_NOT_AWAITED -> List.of(COORDINATORS_UNREACHABLE);
      case MISSING_REPLICA_IS_EVIDENCE -> List.of(MIXED_DISK_FAULTS);
      case MISSING_REPLICAS_NOT_REPORTED -> List.of(EMPTY_DISK);
      case WRONG_PARITY, SHARDS_NOT_REPAIRED, REPAIRED_SHARD_NOT_LISTED -> List.of(SHARD_LOSS);
      case SHARDS_IN_ONE_RACK, SHARD_NOT_PROTECTED -> List.of(SLOW_DISK);
      case MOVED_FILE_NOT_PROTECTED -> List.of(SLOW_DISK);
      case SNAPSHOT_ADOPTS_UNCOMMITTED_COPY -> List.of(SLOW_METADATA, SERVER_KILL);
      case FILE_IN_ONE_RACK, MISPLACED_FILES_NOT_REPORTED, RACK_REPAIRS_NEVER_RESUME ->
          List.of(RACK_PARTITION);
      case APPEND_AFTER_FINAL_RECORD -> List.of(CLEAN_STOP);
      case PENDING_LOGS_NOT_REPLAYED, PENDING_RECORDS_NOT_APPLIED -> List.of(DELAYED_REPLAY);
      case PENDING_RECORD_ACKNOWLEDGES_UNKNOWN -> List.of(DELAYED_REPLAY, FRAME_LOSS);
      case TAIL_NOT_COPIED, TAIL_FROM_SECOND_READ -> List.of(DIVERGENT_TAIL);
      case OPEN_BEFORE_TAIL_SYNC, SERVE_BEFORE_OPEN_COMMIT -> List.of(CRASH_IN_TAIL_COPY);
      case REPLAY_NOT_DIRTY -> List.of(DELAYED_FIRST_FLUSH);
      case SNAPSHOT_WITHOUT_HOLD -> List.of(DELAYED_CAPTURE);
      case NO_FENCE -> List.of(FALSE_SUSPICION);
      case FUTURE_TIMESTAMPS, SLOW_SERVER_FILLS_BUFFER -> List.of(CLIENT_CLOSE);
      case LONG_OUTAGE_BACKOFF, UNREACHABLE_TABLE_NOT_FOUND, READ_RETRY_EXTENDS_DEADLINE ->
          List.of(CLUSTER_POWER_LOSS);
      case RESTARTED_REPLICA_TRUSTED -> List.of(MIXED_DISK_FAULTS);
      case NO_READ_BARRIER -> List.of(SERVER_ISOLATION);
      case FLUSH_REPORTED_EARLY -> List.of(CRASH_AFTER_FLUSH_COMMIT);
      case READ_OF_OPEN_GROUP -> List.of(CRASH_AFTER_READ);
      case SESSIONS_NOT_REPLAYED, LOG_RELEASED_EARLY -> List.of(SERVER_KILL);
      case SESSIONS_NOT_FLUSHED -> List.of(SERVER_KILL, FRAME_LOSS);
      case SESSION_RELEASED_EARLY -> List.of(LATE_FRAMES, CLIENT_CLOSE);
      case NO_EXPIRY_FLOOR -> List.of(LATE_FRAMES);
      case UNSLICED_TASKS, INTERVAL_EXCLUDES_LAST_KEY, COMBINED_FILTER_HIDES_KEYS ->
          List.of(SERVER_KILL);
      case NO_DEADLINE_CHECK -> List.of(LATE_FRAMES_OF_CRASHED_CLIENT);
      case NO_PREFIX_RULE, NEW_NONCE_ON_RETRY, UNKNOWN_REPORTED_AS_NOT_APPLIED ->
          List.of(FRAME_LOSS);
      case TOMBSTONES_DROPPED_EARLY -> List.of(SERVER_KILL);
      case NO_RUN_CHECKSUM -> List.of(BIT_FLIPS);
      case NO_FILE_ID_FLOOR, COORDINATOR_REPLY_BEFORE_COMMIT ->
          List.of(SLOW_METADATA, COORDINATOR_CRASH);
      default -> throw new IllegalArgumentException("bug=" + bug + " needs a case or a scenario");
    };
  }
}
