package io.rowshard.coordinator.zookeeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Maps;
import io.rowshard.protocol.proto.ElectionStatus;
import io.rowshard.runtime.Address;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** The latest answer of each other coordinator to this one's polls. Confined to the event loop. */
final class CoordinatorReports {
  static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(1000);

  /** A leader thus learns of a partition between standbys within the 2.5 s that its log may lag. */
  private static final long MAX_AGE_NANOS = POLL_INTERVAL_NANOS * 3 / 2;

  private record Report(ElectionStatus status, long arrivalNanos) {}

  private final int memberCount;
  private final LongSupplier nanoClock;
  private final Map<String, Report> reportsByAddress = new TreeMap<>();

  CoordinatorReports(int memberCount, LongSupplier nanoClock) {
    this.memberCount = memberCount;
    this.nanoClock = nanoClock;
  }

  void addReport(Address sender, ElectionStatus status) {
    reportsByAddress.put(sender.toString(), new Report(status, nanoClock.getAsLong()));
  }

  /** Returns the value of {@code ElectionStatus.reachable_voters}. */
  List<String> listReachableVoters() {
    return List.copyOf(getVoterReports().keySet());
  }

  /** Returns whether another coordinator reaches a quorum that does not include this one. */
  boolean canOthersElectLeader() {
    Map<String, Report> voters = getVoterReports();
    return voters.values().stream()
        .map(report -> report.status().getReachableVotersList())
        .mapToLong(addresses -> addresses.stream().filter(voters::containsKey).count())
        .anyMatch(followerCount -> followerCount + 1 > memberCount / 2);
  }

  private Map<String, Report> getVoterReports() {
    long nowNanos = nanoClock.getAsLong();
    return Maps.filterValues(
        reportsByAddress,
        report ->
            nowNanos - report.arrivalNanos() <= MAX_AGE_NANOS
                && report.status().getDelayReason().isEmpty()
                && !report.status().getReachability().getCertificateExpired());
  }
}
