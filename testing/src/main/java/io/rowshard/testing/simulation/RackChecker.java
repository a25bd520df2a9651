package io.rowshard.testing.simulation;

import static io.rowshard.testing.history.ViolationError.checkInvariant;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.rowshard.protocol.cluster.FileIds;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.ServerInfo.State;
import io.rowshard.testing.history.Violation.Kind;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Checks the racks of files against the committed server records, without the product's rules. */
final class RackChecker {
  private final Map<Integer, ServerInfo> servers = new HashMap<>();

  /** A writer's map can be as old as its log, so a rack stays here once it was the only one. */
  private final SetMultimap<Integer, String> soleRacksByLogId = HashMultimap.create();

  private Set<String> availableRacks = Set.of();
  private int expectedRackCount;
  private long expectationVersion;

  void applyServer(ServerInfo server) {
    servers.put(server.getServerId(), server);
    availableRacks = listLiveRacks(RackChecker::isRemaining);
    Set<String> preferredRacks =
        listLiveRacks(each -> each.getState() == State.ACTIVE && !each.getDiskFull());
    int rackCount =
        Math.max(Math.min(2, availableRacks.size()), Math.min(3, preferredRacks.size()));
    if (rackCount != expectedRackCount) {
      expectedRackCount = rackCount;
      expectationVersion++;
    }
  }

  /** Must follow each commit, with the IDs of the logs that are open after it. */
  void recordOpenLogs(Stream<Integer> logIds) {
    if (availableRacks.size() == 1) {
      logIds.forEach(logId -> soleRacksByLogId.putAll(logId, availableRacks));
    }
  }

  /** Requires two racks, unless the file's writer can have seen all others evicted or leaving. */
  void verifyFile(long fileId, List<Integer> serverIds) {
    Set<String> racks = listRacks(serverIds);
    checkInvariant(
        racks.size() > 1 || soleRacksByLogId.get(FileIds.getLogId(fileId)).containsAll(racks),
        Kind.TOO_FEW_RACKS,
        "file %s lies in rack %s, although the racks %s are available",
        Long.toHexString(fileId),
        racks,
        availableRacks);
  }

  /** Requires that a coded file keeps six shards without any one rack. */
  void verifyShards(long fileId, List<Integer> serverIds) {
    List<String> racks =
        serverIds.stream().map(id -> getRack(requireNonNull(servers.get(id)))).toList();
    checkInvariant(
        racks.stream().allMatch(rack -> Collections.frequency(racks, rack) <= 3),
        Kind.TOO_FEW_RACKS,
        "the shards of file %s lie in the racks %s",
        Long.toHexString(fileId),
        racks);
  }

  /** Returns whether every new file needs a server at {@code addresses} as its second rack. */
  boolean isRequiredForSecondRack(List<String> addresses) {
    return availableRacks.size() == 2
        && listLiveRacks(each -> isRemaining(each) && !addresses.contains(each.getClientAddress()))
                .size()
            == 1;
  }

  /**
   * Returns whether all available servers but those at {@code addresses} share a rack that one of
   * those is not in.
   */
  boolean isOneRackLeftWithout(List<String> addresses) {
    Set<String> otherRacks =
        listLiveRacks(each -> isRemaining(each) && !addresses.contains(each.getClientAddress()));
    return otherRacks.size() == 1
        && servers.values().stream()
            .filter(each -> addresses.contains(each.getClientAddress()))
            .anyMatch(each -> !otherRacks.contains(getRack(each)));
  }

  boolean isMisplaced(List<Integer> serverIds) {
    return listRacks(serverIds).size() < expectedRackCount;
  }

  /** Returns a number that changes whenever the result of {@link #isMisplaced} can. */
  long getExpectationVersion() {
    return expectationVersion;
  }

  private Set<String> listRacks(Collection<Integer> serverIds) {
    return serverIds.stream().map(id -> getRack(requireNonNull(servers.get(id)))).collect(toSet());
  }

  private Set<String> listLiveRacks(Predicate<ServerInfo> filter) {
    return servers.values().stream()
        .filter(server -> server.getLive() && filter.test(server))
        .map(RackChecker::getRack)
        .collect(toSet());
  }

  private static boolean isRemaining(ServerInfo server) {
    return server.getState() == State.ACTIVE || server.getState() == State.DRAINING;
  }

  private static String getRack(ServerInfo server) {
    return server.getRack().isEmpty() ? server.getMachine() : server.getRack();
  }
}
