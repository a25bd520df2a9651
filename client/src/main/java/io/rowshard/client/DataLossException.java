package io.rowshard.client;

/**
 * An operator has accepted a loss of writes that the reader had not passed. The stream may lack
 * them, and the table may lack changes that the stream has.
 */
public final class DataLossException extends RowshardException {
  private static final long serialVersionUID = 1;

  private final byte[] nextCursor;

  public DataLossException(String message, byte[] nextCursor) {
    super(ErrorCode.DATA_LOST, message);
    this.nextCursor = nextCursor.clone();
  }

  /** Returns the last batch's position as a cursor that continues with the surviving changes. */
  public ChangeCursor getNextCursor() {
    return ChangeCursor.fromByteArray(nextCursor);
  }
}
