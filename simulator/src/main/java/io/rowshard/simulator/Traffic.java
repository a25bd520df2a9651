package io.rowshard.simulator;

/** Cumulative frame and byte counts of one machine. Bytes include each frame's length. */
public final class Traffic {
  private long sentFrameCount;
  private long sentBytes;
  private long receivedFrameCount;
  private long receivedBytes;

  public long getSentFrameCount() {
    return sentFrameCount;
  }

  public long getSentBytes() {
    return sentBytes;
  }

  public long getReceivedFrameCount() {
    return receivedFrameCount;
  }

  public long getReceivedBytes() {
    return receivedBytes;
  }

  void recordSent(int frameBytes) {
    sentFrameCount++;
    sentBytes += frameBytes;
  }

  void recordReceived(int frameBytes) {
    receivedFrameCount++;
    receivedBytes += frameBytes;
  }
}
