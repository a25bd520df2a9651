package io.rowshard.coordinator.zookeeper;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.coordinator.Coordinator;
import io.rowshard.coordinator.OutboundReachability;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.ElectionRequest;
import io.rowshard.protocol.proto.ElectionStatus;
import io.rowshard.protocol.proto.ProbeRequest;
import io.rowshard.protocol.proto.Reachability;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the active coordinator resign if one standby can serve more servers than it. Servers that
 * are down reach neither, so they cause no election. Standbys also poll, for {@link
 * CoordinatorReports}. Confined to the event loop.
 */
final class IsolationMonitor {
  /** A timeout closes the connection, and an expired certificate could not open another. */
  private static final long POLL_TIMEOUT_NANOS = SECONDS.toNanos(10);

  private static final int PROBE_TIMEOUT_MILLIS = 1000;

  /** A server that looks for the active coordinator may call the standby a few seconds earlier. */
  private static final int REQUIRED_POLL_COUNT = 5;

  private final EventLoop loop;
  private final Coordinator coordinator;
  private final Address standbyAddress;
  private final RpcChannel standby;
  private final CoordinatorReports reports;
  private final Consumer<String> resignationHandler;
  private int adversePollCount;
  private boolean closed;

  /** {@code resignationHandler} receives the reason. */
  IsolationMonitor(
      EventLoop loop,
      Coordinator coordinator,
      Network network,
      Address standbyAddress,
      CoordinatorReports reports,
      Consumer<String> resignationHandler) {
    this.loop = loop;
    this.coordinator = coordinator;
    this.standbyAddress = standbyAddress;
    this.standby = new RpcChannel(loop, network, standbyAddress);
    this.reports = reports;
    this.resignationHandler = resignationHandler;
  }

  /** Returns why the standby should replace the active coordinator, or null if it should not. */
  static @Nullable String findResignationReason(
      Reachability active, ElectionStatus standby, boolean canOthersElectLeader) {
    if (active.getCertificateExpired() && !canOthersElectLeader) {
      return null; // The next quorum would need a new connection to this coordinator.
    }
    if (!standby.hasReachability() || !standby.getDelayReason().isEmpty()) {
      return null;
    }
    Reachability candidate = standby.getReachability();
    if (active.getCertificateExpired() != candidate.getCertificateExpired()) {
      return active.getCertificateExpired()
          ? "this coordinator's certificate has expired by its clock, but a standby's has not"
          : null;
    }
    return candidate.getCallingServerCount() > active.getCallingServerCount()
        ? "%d servers call a standby, but only %d reach this coordinator"
            .formatted(candidate.getCallingServerCount(), active.getCallingServerCount())
        : null;
  }

  /** Starts the periodic polls. */
  void pollStandby() {
    if (closed) {
      return;
    }
    loop.observe(
        standby.call(Methods.ELECTION, ElectionRequest.getDefaultInstance(), POLL_TIMEOUT_NANOS),
        status -> {
          reports.addReport(standbyAddress, status);
          Reachability active = coordinator.describeReachability();
          String reason = findResignationReason(active, status, reports.canOthersElectLeader());
          if (reason == null && isEquallyReachable(active, status)) {
            compareOutboundReachability();
          } else {
            finishPoll(reason);
          }
        },
        failure -> finishPoll(findOutboundFailure()));
  }

  /** Standbys follow this coordinator and servers call it, so its own calls are what fails. */
  private @Nullable String findOutboundFailure() {
    OutboundReachability outbound = coordinator.describeOutboundReachability();
    int unreachableCount = outbound.unreachableAddresses().size();
    return outbound.isMajority(unreachableCount)
            && reports.listReachableVoters().isEmpty()
            && !coordinator.describeReachability().getCertificateExpired()
        ? "the standbys and %d of %d servers do not answer this coordinator's calls"
            .formatted(unreachableCount, outbound.serverCount())
        : null;
  }

  /** A standby that fewer servers call would resign in its turn. */
  private static boolean isEquallyReachable(Reachability active, ElectionStatus standby) {
    return !active.getCertificateExpired()
        && standby.getDelayReason().isEmpty()
        && active.equals(standby.getReachability());
  }

  /**
   * Finishes the poll with a reason if a majority of the servers answers the standby, but not this
   * coordinator. Two majorities overlap, so the reverse cannot hold too.
   */
  private void compareOutboundReachability() {
    OutboundReachability outbound = coordinator.describeOutboundReachability();
    if (!outbound.isMajority(outbound.unreachableAddresses().size())) {
      finishPoll(null);
      return;
    }
    CompletableFuture<Integer> reachedCount = CompletableFuture.completedFuture(0);
    for (String address : outbound.unreachableAddresses()) {
      ProbeRequest request =
          ProbeRequest.newBuilder()
              .setPeerAddress(address)
              .setTimeoutMillis(PROBE_TIMEOUT_MILLIS)
              .build();
      reachedCount =
          reachedCount.thenCombine(
              standby.call(Methods.PROBE, request, POLL_TIMEOUT_NANOS),
              (count, response) -> count + (response.getReachable() ? 1 : 0));
    }
    loop.observe(
        reachedCount,
        count ->
            finishPoll(
                outbound.isMajority(count)
                    ? "%d of %d servers answer a standby's calls, but not this coordinator's"
                        .formatted(count, outbound.serverCount())
                    : null),
        failure -> finishPoll(null));
  }

  private void finishPoll(@Nullable String resignationReason) {
    if (resignationReason == null || !coordinator.isActive()) {
      adversePollCount = 0;
    } else if (++adversePollCount >= REQUIRED_POLL_COUNT) {
      adversePollCount = 0;
      resignationHandler.accept(resignationReason);
    }
    loop.schedule(CoordinatorReports.POLL_INTERVAL_NANOS, this::pollStandby);
  }

  void close() {
    closed = true;
    standby.disconnect();
  }
}
