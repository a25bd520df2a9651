package io.rowshard.client.internal.routing;

import java.util.HashMap;
import java.util.Map;

/**
 * The table that each name denoted at this client's first saved write, or its first wait for a
 * standby. After a rejoin and a switchover, the name denotes a primary that lacks the writes of the
 * loss window. Confined to the event loop.
 */
public final class FirstTableIds {
  private final Map<String, Integer> idsByName = new HashMap<>();

  /** Records {@code tableId} unless {@code name} has an ID, and returns the first ID. */
  public int recordTableId(String name, int tableId) {
    Integer firstId = idsByName.get(name);
    if (firstId != null) {
      return firstId;
    }
    idsByName.put(name, tableId);
    return tableId;
  }
}
