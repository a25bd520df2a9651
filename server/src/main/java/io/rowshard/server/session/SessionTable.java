package io.rowshard.server.session;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of sessions in one array of longs, with linear probing. Nearly every write at the
 * fleet shape adds a session, which then lives for 30 s; as objects, they would dominate garbage
 * collection.
 *
 * <p>A slot is valid until the next {@link #add} or {@link #remove}.
 */
final class SessionTable {
  static final int ABSENT = -1;

  /** The values of a session. */
  enum Field {
    /** Positive in every session, and 0 in a free slot. */
    HIGHEST_SEQUENCE,
    ID_HIGH,
    ID_LOW,
    DEADLINE_MILLIS,
    /** The monotonic time at which the deadline passes. */
    MONOTONIC_DEADLINE_MILLIS,
    /** {@code index:32 count:32} of its element of {@link #outcomes}, or 0 if it has none. */
    OUTCOMES
  }

  private static final int FIELD_COUNT = Field.values().length;
  private static final int MIN_SLOT_COUNT = 4;

  /** A table that has just grown is 3/8 full. */
  static final int MAX_BYTES_PER_SESSION = FIELD_COUNT * Long.BYTES * 8 / 3;

  private long[] fields = new long[MIN_SLOT_COUNT * FIELD_COUNT];
  private int slotMask = MIN_SLOT_COUNT - 1;
  private int sessionCount;

  /** Of the sessions that have unacknowledged outcomes. */
  private final List<SessionOutcomes> outcomes = new ArrayList<>(0);

  /**
   * At the same indexes, the encodings that a checkpoint has cached since the session last changed.
   * Encoding the objects of a session again would miss the CPU's cache five times.
   */
  private final List<byte @Nullable []> encodedOutcomes = new ArrayList<>(0);

  private long totalOutcomeCount;

  int find(SessionId id) {
    int slot = probeForSlot(id.high(), id.low());
    return isUsed(slot) ? slot : ABSENT;
  }

  /**
   * Sets a session's highest sequence, adding the session if it is absent, and returns its slot.
   */
  int add(SessionId id, long highestSequence) {
    if (isFull() && find(id) == ABSENT) {
      growIfFull();
    }
    int slot = probeForSlot(id.high(), id.low());
    if (!isUsed(slot)) {
      sessionCount++;
      set(slot, Field.ID_HIGH, id.high());
      set(slot, Field.ID_LOW, id.low());
    } else if (getOutcomeCount(slot) > 0) {
      setEncodedOutcomes(slot, null);
    }
    set(slot, Field.HIGHEST_SEQUENCE, highestSequence);
    return slot;
  }

  /** Removes a session without outcomes. One from a later slot may take its slot. */
  void remove(int slot) {
    int freeSlot = slot;
    for (int next = (slot + 1) & slotMask; isUsed(next); next = (next + 1) & slotMask) {
      int homeSlot = getHomeSlot(get(next, Field.ID_HIGH), get(next, Field.ID_LOW));
      if (((next - homeSlot) & slotMask) >= ((next - freeSlot) & slotMask)) {
        System.arraycopy(fields, next * FIELD_COUNT, fields, freeSlot * FIELD_COUNT, FIELD_COUNT);
        freeSlot = next;
      }
    }
    Arrays.fill(fields, freeSlot * FIELD_COUNT, (freeSlot + 1) * FIELD_COUNT, 0);
    sessionCount--;
  }

  /** Returns memory if the table is sparse. */
  void trim() {
    if (8 * sessionCount < getSlotCount() && getSlotCount() > MIN_SLOT_COUNT) {
      resize(Math.max(MIN_SLOT_COUNT, 4 * Integer.highestOneBit(sessionCount)));
    }
  }

  /** Returns whether a further session would double the table. */
  boolean isFull() {
    return 4 * sessionCount >= 3 * getSlotCount();
  }

  void growIfFull() {
    if (isFull()) {
      resize(2 * getSlotCount());
    }
  }

  void shrinkToFit() {
    int slotCount = computeSlotCount(sessionCount);
    if (slotCount < getSlotCount()) {
      resize(slotCount);
    }
  }

  /** Returns the size of the smallest table with {@code sessionCount} sessions. */
  static long computeMemoryBytes(int sessionCount) {
    return (long) Long.BYTES * FIELD_COUNT * computeSlotCount(sessionCount);
  }

  private static int computeSlotCount(int sessionCount) {
    return Math.max(MIN_SLOT_COUNT, HashCommon.arraySize(sessionCount, 0.75f));
  }

  boolean isUsed(int slot) {
    return get(slot, Field.HIGHEST_SEQUENCE) != 0;
  }

  SessionId getId(int slot) {
    return new SessionId(get(slot, Field.ID_HIGH), get(slot, Field.ID_LOW));
  }

  @SuppressWarnings("EnumOrdinal") // The layout is never stored.
  long get(int slot, Field field) {
    return fields[slot * FIELD_COUNT + field.ordinal()];
  }

  @SuppressWarnings("EnumOrdinal")
  void set(int slot, Field field, long value) {
    fields[slot * FIELD_COUNT + field.ordinal()] = value;
  }

  /** Returns the slots of the sessions without outcomes, and then those of the others. */
  int[] listUsedSlots() {
    int[] slots = new int[sessionCount];
    int firstOutcomesIndex = sessionCount - outcomes.size();
    int markCount = 0;
    for (int slot = 0; slot <= slotMask; slot++) {
      if (getOutcomeCount(slot) > 0) {
        slots[firstOutcomesIndex + getOutcomeIndex(slot)] = slot;
      } else if (isUsed(slot)) {
        slots[markCount++] = slot;
      }
    }
    return slots;
  }

  int getOutcomeCount(int slot) {
    return (int) get(slot, Field.OUTCOMES);
  }

  long getTotalOutcomeCount() {
    return totalOutcomeCount;
  }

  /** Returns the outcomes of a session that has some. */
  SessionOutcomes getOutcomes(int slot) {
    return outcomes.get(getOutcomeIndex(slot));
  }

  byte @Nullable [] getEncodedOutcomes(int slot) {
    return encodedOutcomes.get(getOutcomeIndex(slot));
  }

  void setEncodedOutcomes(int slot, byte @Nullable [] encoding) {
    encodedOutcomes.set(getOutcomeIndex(slot), encoding);
  }

  private int getOutcomeIndex(int slot) {
    return (int) (get(slot, Field.OUTCOMES) >>> Integer.SIZE);
  }

  @Nullable SessionOutcomes findOutcomes(SessionId id) {
    int slot = outcomes.isEmpty() ? ABSENT : find(id);
    return slot == ABSENT || getOutcomeCount(slot) == 0 ? null : getOutcomes(slot);
  }

  /** Returns a view, which {@link #updateOutcomes} invalidates. */
  List<SessionOutcomes> listOutcomes() {
    return outcomes;
  }

  /** Adds, keeps or removes the outcomes of a known session, after they have changed. */
  void updateOutcomes(SessionOutcomes changed) {
    int slot = find(changed.id);
    int oldCount = getOutcomeCount(slot);
    int newCount = changed.getAll().size();
    int index = oldCount == 0 ? outcomes.size() : getOutcomeIndex(slot);
    totalOutcomeCount += newCount - oldCount;
    setOutcomes(slot, newCount == 0 ? 0 : index, newCount);
    if (oldCount == 0 && newCount > 0) {
      outcomes.add(changed);
      encodedOutcomes.add(null);
    } else if (newCount > 0) {
      encodedOutcomes.set(index, null);
    } else if (oldCount > 0) {
      SessionOutcomes last = outcomes.remove(outcomes.size() - 1);
      byte[] lastEncoding = encodedOutcomes.remove(encodedOutcomes.size() - 1);
      if (index < outcomes.size()) {
        outcomes.set(index, last);
        encodedOutcomes.set(index, lastEncoding);
        setOutcomes(find(last.id), index, last.getAll().size());
      }
    }
  }

  private void setOutcomes(int slot, int index, int count) {
    set(slot, Field.OUTCOMES, ((long) index << Integer.SIZE) | count);
  }

  int getSlotCount() {
    return slotMask + 1;
  }

  int getSessionCount() {
    return sessionCount;
  }

  long getMemoryBytes() {
    return (long) Long.BYTES * fields.length;
  }

  /** Returns the session's slot, or the free slot where it belongs. */
  private int probeForSlot(long idHigh, long idLow) {
    int slot = getHomeSlot(idHigh, idLow);
    while (isUsed(slot)
        && (get(slot, Field.ID_LOW) != idLow || get(slot, Field.ID_HIGH) != idHigh)) {
      slot = (slot + 1) & slotMask;
    }
    return slot;
  }

  /** The hash depends on the size, so that copying a table in slot order forms no long clusters. */
  private int getHomeSlot(long idHigh, long idLow) {
    return (int) HashCommon.murmurHash3(31 * idHigh + idLow + slotMask) & slotMask;
  }

  private void resize(int slotCount) {
    long[] oldFields = fields;
    fields = new long[slotCount * FIELD_COUNT];
    slotMask = slotCount - 1;
    for (int offset = 0; offset < oldFields.length; offset += FIELD_COUNT) {
      if (oldFields[offset] != 0) {
        int slot = probeForSlot(oldFields[offset + 1], oldFields[offset + 2]);
        System.arraycopy(oldFields, offset, fields, slot * FIELD_COUNT, FIELD_COUNT);
      }
    }
  }
}
