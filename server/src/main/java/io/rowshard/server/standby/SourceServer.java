package io.rowshard.server.standby;

import io.rowshard.runtime.Address;
import java.util.LinkedHashSet;
import java.util.Set;

/** The state of the requests for one table to one server of the primary. */
final class SourceServer {
  final Address address;
  final ResponseLimit limit = new ResponseLimit();

  /** A request starts at the first, so those that the last one left out come first in the next. */
  final Set<SourceInterval> intervals = new LinkedHashSet<>();

  boolean hasRunningCall;

  /** Why the last request failed, or empty. */
  String problem = "";

  SourceServer(Address address) {
    this.address = address;
  }

  /** Has no effect if {@code interval} has left this server. */
  void moveToEnd(SourceInterval interval) {
    if (intervals.remove(interval)) {
      intervals.add(interval);
    }
  }
}
