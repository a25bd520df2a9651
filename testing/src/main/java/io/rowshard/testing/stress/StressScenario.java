package io.rowshard.testing.stress;

import static io.rowshard.testing.process.TestCluster.Routing.DIRECT;

import io.rowshard.testing.process.TestCluster;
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
  MANY_RANGES_OUTAGE(DIRECT, ClusterOutage::interruptManyRanges),
  NEW_COUNTER_COLUMNS(DIRECT, WideCounterRow::incrementNewColumns),
  SUSTAINED_OVERLOAD(DIRECT, SustainedOverload::offerTripleLoad),
  UNREAD_RESPONSES(DIRECT, UnreadResponses::requestLargeRow),
  WIDE_COUNTER_ROW(DIRECT, WideCounterRow::incrementExistingColumns),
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
