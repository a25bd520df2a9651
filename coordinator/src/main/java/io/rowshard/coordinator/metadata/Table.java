package io.rowshard.coordinator.metadata;

import io.rowshard.protocol.cluster.ReplicationRoles;
import io.rowshard.protocol.cluster.TableOrigins;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableRecord;
import java.util.LinkedHashSet;
import java.util.Set;

/** A table's record, with indexes that {@link Metadata} maintains. */
public final class Table {
  public TableRecord record;
  public final Set<Range> ranges = new LinkedHashSet<>();
  public int openingRangeCount;

  /** The sum over {@link #ranges}. */
  long storedBytes;

  Table(TableRecord record) {
    this.record = record;
  }

  public boolean isInSnapshot() {
    return record.hasSnapshot();
  }

  /** Returns whether a snapshot's table has data that was restored under {@code name}. */
  public boolean wasRestoredAs(String name) {
    return record.getSnapshot().getRestoredNamesList().contains(name);
  }

  /** Returns whether {@code other} has another name, but data of the same origin. */
  public boolean isRelatedTo(Table other) {
    return !getInfo().getName().equals(other.getInfo().getName())
        && TableOrigins.getOriginName(getInfo())
            .equals(TableOrigins.getOriginName(other.getInfo()));
  }

  public boolean admitsRestoredName() {
    return record.getSerializedSize() <= MetadataStore.MAX_VALUE_BYTES / 2;
  }

  public String describeName() {
    return isInSnapshot()
        ? "%s (in snapshot %s)"
            .formatted(getInfo().getName(), record.getSnapshot().getSnapshotName())
        : getInfo().getName();
  }

  /** Returns the number of the table's last accepted loss, or 0. */
  public int findLastLossNumber() {
    return ranges.stream()
        .mapToInt(range -> range.getLossBound().getLossNumber())
        .reduce(getInfo().getRepairedLossNumber(), Math::max);
  }

  /** Returns when the table stopped being a standby: 0 if it never was one, or else no earlier. */
  public long getStandbyEndMillis() {
    boolean hasUnrecordedEnd =
        record.getStandbyEndMillis() == 0 && getInfo().getReplication().getGeneration() > 0;
    return ReplicationRoles.isStandby(getInfo()) || hasUnrecordedEnd
        ? Long.MAX_VALUE
        : record.getStandbyEndMillis();
  }

  public long getStoredBytes() {
    return storedBytes;
  }

  public TableInfo getInfo() {
    return record.getTable();
  }
}
