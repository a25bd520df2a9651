package io.rowshard.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import com.google.protobuf.TextFormat;
import io.netty.buffer.ByteBufUtil;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.client.CompoundResult;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.client.WriteOutcome;
import io.rowshard.storage.RangeStore.Result;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import io.rowshard.storage.entry.VersionCursor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The version that is stored under one mutation's idempotency key. It has one cell, whose name is
 * the mutation's fingerprint and optional event time, and whose value is its result. Its retention
 * starts at the cell's timestamp. It needs no other state, so a copy gives the same answers.
 * Reusable.
 *
 * <p>At cluster version 1, that cell has no event time. An empty second cell, which earlier
 * releases ignore, has the name with it.
 *
 * <p>Under a hashed key, the fingerprint and the event time are each hashed together with the
 * original key, and the value is only whether a compound's condition held.
 */
final class IdempotencyRecord {
  private static final int FINGERPRINT_BYTES = Long.BYTES;

  /** The most bytes of a version with two cells, without its result. */
  private static final int MAX_OVERHEAD_BYTES =
      Version.HEADER_BYTES + 2 * (Version.CELL_HEADER_BYTES + 2 * Long.BYTES + FINGERPRINT_BYTES);

  private final ByteBuilder bytes = new ByteBuilder();
  private final Slice name = new Slice();
  private final VersionCursor cell = new VersionCursor();

  /** Starts the entry for {@code mutation} in {@code record}, and appends its cells. */
  void beginEntry(
      RedoRecord record,
      MutationView mutation,
      byte[] result,
      long nowMillis,
      EngineContext engine) {
    int flags = Version.HIDES_OLDER | Version.HAS_FINGERPRINT;
    record.beginEntry(Namespace.IDEMPOTENCY_KEY, mutation, flags, nowMillis);
    long eventTimeMillis = mutation.getEventTimeMillis();
    int cellFlags = eventTimeMillis > nowMillis ? Version.CELL_TIMESTAMP : 0;
    boolean hasOneCell = engine.features().isEnabled(Feature.STORED_EVENT_TIMES);
    Slice cellName = computeName(mutation, /* includesEventTime= */ hasOneCell);
    record
        .beginCell(cellFlags, eventTimeMillis, cellName, result.length)
        .append(result, 0, result.length);
    // A purge hashes only the last fragment of a large entry.
    if (!hasOneCell
        && eventTimeMillis != MutationView.NO_TIMESTAMP
        && MAX_OVERHEAD_BYTES + result.length < engine.config().getLargeEntryBytes()) {
      record.beginCell(
          cellFlags, eventTimeMillis, computeName(mutation, /* includesEventTime= */ true), 0);
    }
  }

  /** Returns the name of the last cell, which has the event time if any has. */
  private static Slice readLastName(Slice version) {
    Slice lastName = new Slice();
    for (VersionCursor each = new VersionCursor().wrap(version); each.next(); ) {
      lastName.wrap(each.getName());
    }
    return lastName;
  }

  /** Returns the result of {@code mutation}, whose key already has {@code storedVersion}. */
  Result answerRepetition(MutationView mutation, Slice storedVersion) {
    if (!cell.wrap(storedVersion).next()) {
      return createConflict(mutation);
    }
    Result conflict =
        findConflict(
            mutation,
            readLastName(storedVersion),
            computeName(mutation, /* includesEventTime= */ true));
    return conflict != null ? conflict : new Result.Applied(cell.getValue().toByteArray(), true);
  }

  /** Compares the event times only if both names have one. */
  private static @Nullable Result findConflict(
      MutationView mutation, Slice storedName, Slice newName) {
    int length = Math.min(storedName.getLength(), newName.getLength());
    int mismatchIndex =
        Arrays.mismatch(
            storedName.getArray(),
            storedName.getOffset(),
            storedName.getOffset() + length,
            newName.getArray(),
            newName.getOffset(),
            newName.getOffset() + length);
    if (mismatchIndex < 0) {
      return null;
    }
    return mismatchIndex < FINGERPRINT_BYTES
        ? createConflict(mutation)
        : new Result.Rejected(
            WriteOutcome.KEY_CONFLICT,
            "%s was already used in this row with another event time than eventTimeMillis %d; a replay must keep its event time, and a new event needs a new key"
                .formatted(describeKey(mutation), mutation.getEventTimeMillis()));
  }

  /** Returns the hashed form of {@code version}, or of its first fragment. Thread-safe. */
  static byte[] createHashedVersion(Slice key, Slice version) {
    VersionCursor cell = new VersionCursor().wrap(version);
    checkArgument(cell.next(), "the version of an idempotency key has no cell");
    // The mutation's type is not stored, so every result is treated as a compound's.
    Slice result = cell.getValue();
    boolean isApplied = !result.isEmpty() && result.getArray()[result.getOffset()] == 1;
    int flags =
        Version.HIDES_OLDER
            | Version.HAS_CELL_FLAGS
            | (Version.getFlags(version) & Version.HAS_FINGERPRINT);
    // A key without a fingerprint has a column's name, which is never compared.
    Slice hashedName =
        Version.hasFlag(version, Version.HAS_FINGERPRINT)
            ? hashName(key, cell.getName())
            : Slice.of(new byte[FINGERPRINT_BYTES]);
    ByteBuilder hashedVersion = new ByteBuilder();
    Version.appendHeader(hashedVersion, flags, Version.getTimestampMillis(version));
    appendCellPrefix(hashedVersion, cell, hashedName, 1).appendByte(isApplied ? 1 : 0);
    if (Version.hasFlag(version, Version.HAS_FINGERPRINT) && cell.next()) {
      appendCellPrefix(hashedVersion, cell, hashName(key, cell.getName()), 0);
    }
    return hashedVersion.toByteArray();
  }

  private static ByteBuilder appendCellPrefix(
      ByteBuilder target, VersionCursor source, Slice hashedName, int valueLength) {
    return target
        .appendShort(Version.CELL_TIMESTAMP | hashedName.getLength())
        .appendInt(valueLength)
        .appendLong(source.getTimestampMillis())
        .append(hashedName);
  }

  /**
   * Hashes the fingerprint and the event time separately. Without {@code key}, the result cannot be
   * tested against guessed operands.
   */
  private static Slice hashName(Slice key, Slice cellName) {
    byte[] hashedName = new byte[cellName.getLength()];
    for (int offset = 0; offset < hashedName.length; offset += Long.BYTES) {
      Hashing.sha256()
          .newHasher()
          .putBytes(key.toByteArray())
          .putBytes(cellName.getArray(), cellName.getOffset() + offset, Long.BYTES)
          .hash()
          .writeBytesTo(hashedName, offset, Long.BYTES);
    }
    return Slice.of(hashedName);
  }

  /** As {@link #answerRepetition}, for the hashed form of {@code key}. The result has no cells. */
  Result answerHashedRepetition(MutationView mutation, Slice key, Slice hashedVersion) {
    if (!cell.wrap(hashedVersion).next()) {
      return createConflict(mutation);
    }
    Result conflict =
        Version.hasFlag(hashedVersion, Version.HAS_FINGERPRINT)
            ? findConflict(
                mutation,
                readLastName(hashedVersion),
                hashName(key, computeName(mutation, /* includesEventTime= */ true)))
            : null;
    if (conflict != null) {
      return conflict;
    }
    boolean isApplied = cell.getValue().compare(new byte[] {1}) == 0;
    return new Result.Applied(
        mutation.getType() == MutationType.COMPOUND
            ? CompoundResult.withoutCells(isApplied).encode()
            : Bytes.EMPTY,
        true);
  }

  private static Result createConflict(MutationView mutation) {
    return new Result.Rejected(
        WriteOutcome.KEY_CONFLICT,
        describeKey(mutation)
            + " was already used in this row by a mutation with a different type, columns or operands, or another condition");
  }

  /**
   * Returns the rejection of {@code mutation} if an earlier use of its key may be expired or lost.
   */
  static @Nullable Result checkEventTime(
      MutationView mutation, long cutoffMillis, LostKeys lostKeys) {
    long eventTimeMillis = mutation.getEventTimeMillis();
    if (eventTimeMillis == MutationView.NO_TIMESTAMP) {
      return lostKeys.eventTimeMillis() > cutoffMillis && lostKeys.isRepairPending().getAsBoolean()
          ? new Result.Rejected(
              WriteOutcome.REPAIR_PENDING,
              describeKey(mutation)
                  + " has no event time, and accept-loss may have removed its first use; give it the original time of its event, or repair the range and run 'rowshard finish-repair'")
          : null;
    }
    long limitMillis = Math.max(cutoffMillis, lostKeys.eventTimeMillis());
    if (eventTimeMillis > limitMillis) {
      return null;
    }
    String detector =
        limitMillis == cutoffMillis ? "the table's retention" : "since accept-loss, its range";
    return new Result.Rejected(
        WriteOutcome.KEY_EXPIRED,
        "%s has eventTimeMillis %d, but %s only detects replays after %d"
            .formatted(describeKey(mutation), eventTimeMillis, detector, limitMillis));
  }

  private static String describeKey(MutationView mutation) {
    byte[] key =
        ByteBufUtil.getBytes(
            mutation.getBuffer(),
            mutation.getIdempotencyKeyOffset(),
            mutation.getIdempotencyKeyLength());
    return "idempotency key \"" + TextFormat.escapeBytes(key) + "\"";
  }

  /**
   * Returns the name of the key's cell. Its fingerprint hashes the type and the cells, which are
   * sorted by column. The input states the length of the cells, so a field can follow them without
   * changing the fingerprints of mutations that lack it.
   */
  private Slice computeName(MutationView mutation, boolean includesEventTime) {
    bytes.clear().appendByte(mutation.getType().getId()).appendInt(mutation.getCellsLength());
    bytes.append(mutation.getBuffer(), mutation.getCellsOffset(), mutation.getCellsLength());
    long fingerprint = bytes.slice(0, name).computeHash();
    bytes.clear().appendLong(fingerprint);
    if (includesEventTime && mutation.getEventTimeMillis() != MutationView.NO_TIMESTAMP) {
      bytes.appendLong(mutation.getEventTimeMillis());
    }
    return bytes.slice(0, name);
  }
}
