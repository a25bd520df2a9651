package io.rowshard.coordinator;

import java.util.List;

/**
 * Whether the active coordinator reaches the servers that reach it.
 *
 * @param serverCount the servers whose heartbeats arrive
 * @param unreachableAddresses the peer addresses of those that do not answer its own calls
 */
public record OutboundReachability(int serverCount, List<String> unreachableAddresses) {
  public boolean isMajority(long count) {
    return 2 * count > serverCount;
  }
}
