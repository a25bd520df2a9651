package io.rowshard.storage.memtable;

import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Slice;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Gives each distinct key a consecutive ID, and keeps the keys in order in a skip list. A node is
 * {@code id keyOffset keyLength next*} in one array of integers, with no object per key.
 */
final class KeyTable {
  static final int NOT_FOUND = -1;

  /** The head node, which also marks the end of each level. */
  static final int END_NODE = 0;

  private static final int MAX_HEIGHT = 12;
  private static final int NODE_HEADER_INTS = 3;

  private final ByteBuilder keys = new ByteBuilder();
  private final IntArrayList nodes = new IntArrayList(new int[NODE_HEADER_INTS + MAX_HEIGHT]);
  private final IntArrayList nodesById = new IntArrayList();
  private final int[] predecessors = new int[MAX_HEIGHT];
  private int height = 1;

  int getKeyCount() {
    return nodesById.size();
  }

  long getHeapBytes() {
    return keys.getArray().length
        + (long) Integer.BYTES * (nodes.elements().length + nodesById.elements().length);
  }

  Slice sliceKey(int id, Slice view) {
    return sliceNodeKey(nodesById.getInt(id), view);
  }

  Slice sliceNodeKey(int node, Slice view) {
    return view.wrap(keys.getArray(), nodes.getInt(node + 1), nodes.getInt(node + 2));
  }

  int getId(int node) {
    return nodes.getInt(node);
  }

  int getNextNode(int node) {
    return nodes.getInt(node + NODE_HEADER_INTS);
  }

  int find(Slice key) {
    int node = seek(key, false);
    return node != END_NODE && compare(key, node) == 0 ? getId(node) : NOT_FOUND;
  }

  /** Takes the node's height from {@code hash}, so that it is deterministic. */
  int findOrAdd(Slice key, long hash) {
    int found = seek(key, true);
    if (found != END_NODE && compare(key, found) == 0) {
      return getId(found);
    }
    int node = nodes.size();
    nodes.add(getKeyCount());
    nodes.add(keys.getLength());
    nodes.add(key.getLength());
    keys.append(key);
    nodesById.add(node);
    int nodeHeight = Math.min(MAX_HEIGHT, 1 + Long.numberOfTrailingZeros(hash) / 2);
    for (int level = 0; level < nodeHeight; level++) {
      int predecessor = level < height ? predecessors[level] : END_NODE;
      nodes.add(nodes.set(predecessor + NODE_HEADER_INTS + level, node));
    }
    height = Math.max(height, nodeHeight);
    return getId(node);
  }

  /** Returns the first node whose key is at least {@code key}. */
  int seek(Slice key, boolean recordsPredecessors) {
    int[] array = nodes.elements();
    int node = END_NODE;
    int next = END_NODE;
    for (int level = height - 1; level >= 0; level--) {
      int bound = next;
      next = array[node + NODE_HEADER_INTS + level];
      while (next != bound && compare(key, next) > 0) {
        node = next;
        next = array[node + NODE_HEADER_INTS + level];
      }
      if (recordsPredecessors) {
        predecessors[level] = node;
      }
    }
    return next;
  }

  private int compare(Slice key, int node) {
    int[] array = nodes.elements();
    return key.compare(keys.getArray(), array[node + 1], array[node + 2]);
  }
}
