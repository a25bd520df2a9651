package io.rowshard.protocol.stream;

/**
 * A position is {@code tick:u36 counter:u27}. The coordinator raises the tick with each assignment,
 * and a server counts the changes within its latest tick. So the positions of a row ascend across
 * its owners, without a clock.
 */
public final class Positions {
  private static final int COUNTER_BITS = 27;

  private Positions() {}

  /** Returns the position that lies between the changes of {@code tick} and all earlier ones. */
  public static long getTickStart(long tick) {
    return tick << COUNTER_BITS;
  }

  public static long getTick(long position) {
    return position >>> COUNTER_BITS;
  }
}
