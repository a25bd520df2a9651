package io.rowshard.coordinator;

import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableRecord;
import java.util.LinkedHashSet;
import java.util.Set;

/** A table's record, with indexes that {@link Metadata} maintains. */
final class Table {
  TableRecord record;
  final Set<Range> ranges = new LinkedHashSet<>();
  int openingRangeCount;

  Table(TableRecord record) {
    this.record = record;
  }

  TableInfo getInfo() {
    return record.getTable();
  }
}
