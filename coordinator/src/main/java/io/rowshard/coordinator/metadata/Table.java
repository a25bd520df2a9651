package io.rowshard.coordinator.metadata;

import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableRecord;
import java.util.LinkedHashSet;
import java.util.Set;

/** A table's record, with indexes that {@link Metadata} maintains. */
public final class Table {
  public TableRecord record;
  public final Set<Range> ranges = new LinkedHashSet<>();
  public int openingRangeCount;

  Table(TableRecord record) {
    this.record = record;
  }

  public TableInfo getInfo() {
    return record.getTable();
  }
}
