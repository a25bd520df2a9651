package io.rowshard.segment.peer;

import io.rowshard.segment.context.SegmentContext;
import it.unimi.dsi.fastutil.ints.Int2LongAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.List;

/** Servers that failed or were late recently. A suspicion expires by itself. */
public final class Suspects {
  private final SegmentContext context;
  private final Int2LongMap lastAddedNanosByServerId = new Int2LongAVLTreeMap();

  public Suspects(SegmentContext context) {
    this.context = context;
  }

  public void add(int serverId) {
    lastAddedNanosByServerId.put(serverId, context.getNowNanos());
  }

  public boolean contains(int serverId) {
    return wasAddedAfter(serverId, context.getNowNanos() - context.config().avoidNanos());
  }

  /** Returns whether a server was added after {@code timeNanos}, even if that has expired. */
  boolean wasAddedAfter(int serverId, long timeNanos) {
    return lastAddedNanosByServerId.getOrDefault(serverId, Long.MIN_VALUE) > timeNanos;
  }

  List<Integer> getServerIds() {
    return lastAddedNanosByServerId.keySet().intStream().filter(this::contains).boxed().toList();
  }
}
