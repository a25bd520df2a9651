package io.rowshard.coordinator.metadata;

import io.rowshard.protocol.proto.LoadReport;
import io.rowshard.protocol.proto.LogInfo;
import java.util.LinkedHashSet;
import java.util.OptionalLong;
import java.util.Set;

/** One period of a server's ownership, with indexes that {@link Metadata} maintains. */
public final class Log {
  public final int id;
  public final Server server;
  public LogInfo record;

  /** The ranges assigned to this log, oldest assignment first. */
  public final Set<Range> ranges = new LinkedHashSet<>();

  /**
   * A cached hash of the assignments of {@link #ranges}. {@link Metadata#markChanged} clears it.
   */
  public OptionalLong assignmentHash = OptionalLong.empty();

  /** Increases whenever one of {@link #ranges} is deleted or gets a new epoch. */
  public long endedAssignmentCount;

  public int openingRangeCount;

  /** Those of the opening ranges that belong to snapshots. */
  public int openingSnapshotRangeCount;

  /** The number of ranges whose unflushed records may be in this log. */
  public int dependentRangeCount;

  /** The cluster map version that the server named in its latest watch. */
  public long appliedMapVersion;

  /** Since when {@link #appliedMapVersion} has been unchanged and has lacked a table's change. */
  public OptionalLong unconfirmedSinceNanos = OptionalLong.empty();

  /** On the server's clock, when it sent the last heartbeat that preceded a commit of this term. */
  public OptionalLong leaseStartNanos = OptionalLong.empty();

  /** Whether this term has fenced the log, so that its server can answer no more requests. */
  boolean isFenced;

  /** Whether other servers may be referred to this one for the map, and how many now are. */
  public boolean isMapSource;

  public int mapTransferCount;

  /** The server's latest window. */
  public LoadReport load = LoadReport.getDefaultInstance();

  Log(Server server, LogInfo record) {
    this.id = record.getLogId();
    this.server = server;
    this.record = record;
  }

  void removeRange(Range range) {
    ranges.remove(range);
    endedAssignmentCount++;
  }

  /** Returns whether no request that starts now can be answered according to an older map. */
  public boolean enforcesMapVersion(long mapVersion) {
    return isFenced || appliedMapVersion >= mapVersion;
  }

  public boolean isFenced() {
    return isFenced;
  }

  public boolean isClosed() {
    return record.getClosed();
  }
}
