package io.rowshard.coordinator;

import io.rowshard.protocol.proto.LogRecord;
import java.util.LinkedHashSet;
import java.util.Set;

/** One period of a server's ownership, with indexes that {@link Metadata} maintains. */
final class Log {
  final int id;
  final Server server;
  LogRecord record;

  /** The ranges assigned to this log, oldest assignment first. */
  final Set<Range> ranges = new LinkedHashSet<>();

  int openingRangeCount;

  /** The number of ranges whose unflushed records may be in this log. */
  int dependentRangeCount;

  /** The cluster map version that the server named in its latest watch. */
  long appliedMapVersion;

  /** Whether other servers may be referred to this one for the map, and how many now are. */
  boolean isMapSource;

  int mapTransferCount;

  /** The total size of the updates for which servers were referred to this one. */
  long referredBytes;

  Log(Server server, LogRecord record) {
    this.id = record.getLogId();
    this.server = server;
    this.record = record;
  }

  boolean isClosed() {
    return record.getClosed();
  }
}
