package io.rowshard.segment.peer;

import io.rowshard.segment.context.SegmentContext;
import it.unimi.dsi.fastutil.ints.Int2LongAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.List;

/** Servers that failed or were late recently. A suspicion expires by itself. */
public final class Suspects {
  private final SegmentContext context;
  private final Int2LongMap expiryNanosByServerId = new Int2LongAVLTreeMap();

  public Suspects(SegmentContext context) {
    this.context = context;
  }

  public void add(int serverId) {
    expiryNanosByServerId.put(serverId, context.getNowNanos() + context.config().avoidNanos());
  }

  public boolean contains(int serverId) {
    return expiryNanosByServerId.get(serverId) > context.getNowNanos();
  }

  List<Integer> getServerIds() {
    return expiryNanosByServerId.keySet().intStream().filter(this::contains).boxed().toList();
  }
}
