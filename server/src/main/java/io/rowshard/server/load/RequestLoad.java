package io.rowshard.server.load;

import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.server.range.Range;
import org.jspecify.annotations.Nullable;

/** The rows that one write request has applied to each table. They count once it is committed. */
public final class RequestLoad {
  /** An element of a linked list, because nearly every request has one table or two. */
  private static final class TablePart {
    final int tableId;
    final TableMeters meters;
    final @Nullable TablePart next;
    int rowCount;
    int byteCount;

    TablePart(int tableId, TableMeters meters, @Nullable TablePart next) {
      this.tableId = tableId;
      this.meters = meters;
      this.next = next;
    }
  }

  private final LoadMonitor monitor;
  private final Responder<?> responder;
  private @Nullable TablePart firstPart;

  /** The part of the previous row. */
  private @Nullable TablePart currentPart;

  public RequestLoad(LoadMonitor monitor, Responder<?> responder) {
    this.monitor = monitor;
    this.responder = responder;
  }

  public void addRow(Range range, MutationView mutation) {
    int tableId = range.getTableId();
    if (currentPart == null || currentPart.tableId != tableId) {
      currentPart = findOrAddPart(range);
    }
    currentPart.rowCount++;
    currentPart.byteCount += mutation.getLength();
    WriteSampler sampler = monitor.getSampler();
    if (sampler.countWrite()) {
      sampler.addSample(
          tableId, mutation, responder.getCaller().name(), responder.getPeer().getHost());
    }
  }

  private TablePart findOrAddPart(Range range) {
    for (TablePart part = firstPart; part != null; part = part.next) {
      if (part.tableId == range.getTableId()) {
        return part;
      }
    }
    firstPart = new TablePart(range.getTableId(), monitor.getMeters(range), firstPart);
    return firstPart;
  }

  /** Adds the request to its tables' meters, and returns its row count. */
  public int recordCommit(long latencyNanos) {
    int rowCount = 0;
    for (TablePart part = firstPart; part != null; part = part.next) {
      part.meters.recordRequest(part.rowCount, part.byteCount, latencyNanos);
      rowCount += part.rowCount;
    }
    return rowCount;
  }
}
