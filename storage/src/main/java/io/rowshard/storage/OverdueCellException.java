package io.rowshard.storage;

import java.io.IOException;

/** A read has met a cell that is past its time to live, but not past the committed expiry time. */
public final class OverdueCellException extends IOException {
  public static final String MESSAGE =
      "a cell is past its time to live, and no coordinator has committed its expiry, or the primary of this standby has not confirmed it";

  private static final long serialVersionUID = 1;

  public OverdueCellException() {
    super(MESSAGE);
  }
}
