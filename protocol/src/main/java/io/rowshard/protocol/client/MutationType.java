package io.rowshard.protocol.client;

import org.jspecify.annotations.Nullable;

/** The kinds of sequenced operation, and the meaning of each one's cell values. */
public enum MutationType {
  PUT(1),
  /** The values are empty. With no cell, the whole row is deleted. */
  DELETE(2),
  /** Each value is an 8-byte delta. */
  INCREMENT(3),
  /** Each value is a suffix. */
  APPEND(4),
  /**
   * Asks for the outcome of an earlier read-modify-write, and prevents its later application. Its
   * one cell has an empty name, and holds that mutation's sequence and deadline, 8 bytes each.
   */
  RESOLVE(5),
  /**
   * A put in which each value follows its 8-byte timestamp, or {@link MutationView#NO_TIMESTAMP}
   * for the server's.
   */
  TIMESTAMPED_PUT(6),
  /** A {@link CompoundMutation} takes the position of the cell block. */
  COMPOUND(7);

  private static final MutationType[] VALUES = values();

  private final int id;

  MutationType(int id) {
    this.id = id;
  }

  public int getId() {
    return id;
  }

  public static @Nullable MutationType fromId(int id) {
    return id >= 1 && id <= VALUES.length ? VALUES[id - 1] : null;
  }

  /** Returns whether the outcome is the same in any state of the row and of the session. */
  public boolean isBlindWrite() {
    return this == PUT || this == DELETE || this == TIMESTAMPED_PUT;
  }

  /** Returns whether the mutation depends on the row's current cells. */
  public boolean isReadModifyWrite() {
    return this == INCREMENT || this == APPEND || this == COMPOUND;
  }
}
