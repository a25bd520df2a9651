package io.rowshard.testing.stress;

import static io.rowshard.testing.stress.Target.atLeast;
import static io.rowshard.testing.stress.Target.atMost;

import io.rowshard.testing.process.Waits;
import java.util.List;
import java.util.function.Consumer;

/**
 * The stress scenarios and their targets. Each workload prepares its tables, passes its expensive
 * part to {@link StressRun#measureWithProbe}, and then verifies what is stored.
 */
@SuppressWarnings("ImmutableEnumChecker") // The method references have no state.
enum StressScenario {
  BATCHED_GETS(
      TableReads::getSmallRowsInBatches,
      atMost("probe_p99_ms", 100),
      atMost("probe_failed", 0),
      atMost("failed_iterations", 0),
      atMost("other_get_p99_ms", 100)),
  BILLING_REPLAY(
      BillingReplay::replayEvents,
      atMost("probe_p99_ms", 100),
      atMost("probe_failed", 0),
      atMost("failed", 0)),
  BULK_LOAD_KILL(run -> FullBuffers.writeInBulk(run, FullBuffers.Fault.KILL), atMost("failed", 0)),
  BULK_LOAD_PAUSE(
      run -> FullBuffers.writeInBulk(run, FullBuffers.Fault.PAUSE), atMost("failed", 0)),
  BURSTS_KILL(
      run -> FullBuffers.writeBursts(run, FullBuffers.Fault.KILL),
      atMost("failed_in_unaffected_ranges", 0)),
  BURSTS_PAUSE(
      run -> FullBuffers.writeBursts(run, FullBuffers.Fault.PAUSE),
      atMost("failed_in_unaffected_ranges", 0)),
  BURSTS_THROTTLE(
      run -> FullBuffers.writeBursts(run, FullBuffers.Fault.THROTTLE),
      atMost("failed_in_unaffected_ranges", 0)),
  COLUMN_RANGE_DELETES(
      CompoundWrites::deleteColumnRanges,
      atMost("probe_p99_ms", 100),
      atMost("probe_failed", 0),
      atMost("failed_iterations", 0)),
  FILTERED_SCANS(
      TableReads::scanWithFilter,
      atMost("probe_p99_ms", 100),
      atMost("probe_failed", 0),
      atMost("failed_iterations", 0),
      atMost("other_get_p99_ms", 100)),
  FLEET_OUTAGE(ClusterOutage::interruptFleet, atMost("failed", 0), atMost("normal_after_s", 10)),
  IDLE(
      run -> run.measureWithProbe(() -> Waits.sleep(ClosedLoop.DURATION)),
      atMost("probe_p99_ms", 100),
      atMost("probe_failed", 0)),
  LARGE_CELL_APPENDS(
      LargeCellAppends::appendToCells, atMost("probe_p99_ms", 100), atMost("probe_failed", 0)),
  LARGE_CELL_CONDITIONS(
      CompoundWrites::testLargeCells,
      atMost("probe_p99_ms", 100),
      atMost("probe_failed", 0),
      atMost("failed_iterations", 0)),
  LARGE_ROW_BATCHES(
      TableReads::getLargeRowsInBatches,
      atMost("probe_p99_ms", 100),
      atMost("probe_failed", 0),
      atMost("failed_iterations", 0),
      atMost("other_get_p99_ms", 100)),
  LARGE_ROW_READS(LargeRowReads::readRows, atMost("probe_p99_ms", 100), atMost("probe_failed", 0)),
  MANY_RANGES_OUTAGE(ClusterOutage::interruptManyRanges, atMost("max_latency_ms", 31_000)),
  NEW_COUNTER_COLUMNS(
      WideCounterRow::incrementNewColumns,
      atMost("probe_p99_ms", 100),
      atMost("probe_failed", 0),
      atMost("failed", 0)),
  PREFIX_DELETES(
      PrefixDeletes::fillAndDeletePrefixes,
      atMost("probe_p99_ms", 100),
      atMost("probe_failed", 0),
      atMost("failed_iterations", 0)),
  REVERSE_SCANS(
      TableReads::scanInReverse,
      atMost("probe_p99_ms", 100),
      atMost("probe_failed", 0),
      atMost("failed_iterations", 0),
      atMost("other_get_p99_ms", 100)),
  SHORT_LIVED_CLIENTS(
      ShortLivedClients::runJobs, atMost("probe_p99_ms", 100), atMost("probe_failed", 0)),
  SNAPSHOT_CHURN(
      SnapshotChurn::createAndRestoreSnapshots,
      atMost("probe_p99_ms", 100),
      atMost("probe_failed", 0),
      atMost("failed_iterations", 0)),
  SUSTAINED_OVERLOAD(SustainedOverload::offerTripleLoad, atLeast("overload_percent_of_peak", 90)),
  TABLE_CHURN(
      TableChurn::createAndDropTables, atMost("probe_p99_ms", 100), atMost("probe_failed", 0)),
  UNREAD_RESPONSES(
      UnreadResponses::requestLargeRow,
      atMost("probe_p99_ms", 100),
      atMost("probe_failed", 0),
      atMost("small_get_max_ms", 200)),
  WIDE_COUNTER_ROW(
      WideCounterRow::incrementExistingColumns,
      atMost("probe_p99_ms", 100),
      atMost("probe_failed", 0),
      atMost("failed", 0)),
  WIDE_ROW_MUTATIONS(
      CompoundWrites::applyManySteps,
      atMost("probe_p99_ms", 100),
      atMost("probe_failed", 0),
      atMost("failed_iterations", 0)),
  WIDE_PUTS(WidePuts::overwriteRows, atMost("probe_p99_ms", 100), atMost("probe_failed", 0)),
  ;

  private final Consumer<StressRun> workload;
  private final List<Target> targets;

  StressScenario(Consumer<StressRun> workload, Target... targets) {
    this.targets = List.of(targets);
    this.workload = workload;
  }

  List<Target> getTargets() {
    return targets;
  }

  Consumer<StressRun> getWorkload() {
    return workload;
  }
}
