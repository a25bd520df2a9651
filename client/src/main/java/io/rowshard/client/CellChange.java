package io.rowshard.client;

/**
 * The effect of a write on one cell. The arrays are not copies.
 *
 * @param value empty for a {@link Type#DELETION}
 */
@SuppressWarnings("ArrayRecordComponent") // Cells are not compared.
public record CellChange(Type type, byte[] column, byte[] value, long timestampMillis) {
  /** How the cell's value follows from its previous one. */
  public enum Type {
    /** The resulting value, also of an increment. An append may have this type too. */
    VALUE,
    /** A put with a timestamp. It has no effect on a cell whose timestamp is higher. */
    TIMESTAMPED_VALUE,
    /** The bytes that an append added to the previous value. */
    SUFFIX,
    DELETION
  }
}
