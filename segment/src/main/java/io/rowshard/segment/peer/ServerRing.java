package io.rowshard.segment.peer;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.groupingBy;

import io.rowshard.protocol.proto.ServerInfo;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The order in which all servers look for followers. Each rack's servers are evenly spaced on it.
 * Owners skip the racks that they already use, so the server after a sequence from one rack would
 * follow all of them.
 */
final class ServerRing {
  /** {@code position} is between 0 and 1. */
  private record Slot(double position, ServerInfo server) {}

  private ServerRing() {}

  /** Returns the other servers, starting after the given one if it is among {@code servers}. */
  static List<ServerInfo> listSuccessors(List<ServerInfo> servers, int serverId) {
    // The order within a rack is a hash of the IDs, because consecutive IDs often share hardware.
    List<Slot> slots = new ArrayList<>();
    for (List<ServerInfo> rack :
        servers.stream()
            .sorted(
                comparingInt(
                    server -> HashCommon.murmurHash3(server.getServerId()) + Integer.MIN_VALUE))
            .collect(groupingBy(ServerInfo::getRack))
            .values()) {
      for (int i = 0; i < rack.size(); i++) {
        slots.add(new Slot((i + 0.5) / rack.size(), rack.get(i)));
      }
    }
    slots.sort(comparingDouble(Slot::position).thenComparing(slot -> slot.server.getRack()));
    int index = slots.stream().map(slot -> slot.server.getServerId()).toList().indexOf(serverId);
    Collections.rotate(slots, -Math.max(0, index));
    return slots.stream()
        .map(Slot::server)
        .filter(server -> server.getServerId() != serverId)
        .toList();
  }
}
