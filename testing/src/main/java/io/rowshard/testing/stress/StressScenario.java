package io.rowshard.testing.stress;

import static io.rowshard.testing.process.TestCluster.Routing.DIRECT;

import io.rowshard.testing.process.TestCluster;
import io.rowshard.testing.process.Waits;
import java.util.function.Consumer;

/**
 * The stress scenarios. Each workload prepares its tables, passes its expensive part to {@link
 * StressRun#measureWithProbe}, and then verifies what is stored.
 */
@SuppressWarnings("ImmutableEnumChecker") // The method references have no state.
enum StressScenario {
  BILLING_REPLAY(DIRECT, BillingReplay::replayEvents),
  BULK_LOAD_KILL(DIRECT, run -> FullBuffers.writeInBulk(run, FullBuffers.Fault.KILL)),
  BULK_LOAD_PAUSE(DIRECT, run -> FullBuffers.writeInBulk(run, FullBuffers.Fault.PAUSE)),
  BURSTS_KILL(DIRECT, run -> FullBuffers.writeBursts(run, FullBuffers.Fault.KILL)),
  BURSTS_PAUSE(DIRECT, run -> FullBuffers.writeBursts(run, FullBuffers.Fault.PAUSE)),
  BURSTS_THROTTLE(DIRECT, run -> FullBuffers.writeBursts(run, FullBuffers.Fault.THROTTLE)),
  FLEET_OUTAGE(DIRECT, ClusterOutage::interruptFleet),
  IDLE(DIRECT, run -> run.measureWithProbe(() -> Waits.sleep(ClosedLoop.DURATION))),
  LARGE_CELL_APPENDS(DIRECT, LargeCellAppends::appendToCells),
  LARGE_ROW_READS(DIRECT, LargeRowReads::readRows),
  MANY_RANGES_OUTAGE(DIRECT, ClusterOutage::interruptManyRanges),
  NEW_COUNTER_COLUMNS(DIRECT, WideCounterRow::incrementNewColumns),
  SHORT_LIVED_CLIENTS(DIRECT, ShortLivedClients::runJobs),
  SUSTAINED_OVERLOAD(DIRECT, SustainedOverload::offerTripleLoad),
  TABLE_CHURN(DIRECT, TableChurn::createAndDropTables),
  UNREAD_RESPONSES(DIRECT, UnreadResponses::requestLargeRow),
  WIDE_COUNTER_ROW(DIRECT, WideCounterRow::incrementExistingColumns),
  WIDE_PUTS(DIRECT, WidePuts::overwriteRows),
  ;

  private final TestCluster.Routing routing;
  private final Consumer<StressRun> workload;

  StressScenario(TestCluster.Routing routing, Consumer<StressRun> workload) {
    this.routing = routing;
    this.workload = workload;
  }

  TestCluster.Routing getRouting() {
    return routing;
  }

  Consumer<StressRun> getWorkload() {
    return workload;
  }
}
