package io.rowshard.server.admission;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.protocol.rpc.RpcPeer;
import org.jspecify.annotations.Nullable;

/** What one client connection holds of the server's memory and of its schedulers' queues. */
public final class ClientAccount {
  /** Fewer unread bytes count as the connection's fixed cost, so small replies are not tracked. */
  static final int MIN_TRACKED_BYTES = 4 << 10;

  static final long READ_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** A client is slow if it needs longer to read its responses. */
  private static final long RATE_WINDOW_NANOS = SECONDS.toNanos(1);

  /** A client that has not used its credit or prefetched page by then has paused or vanished. */
  public static final long NEXT_REQUEST_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** A client changes its tenant after this many more bytes for another table. */
  private static final int MAX_TABLE_LEAD_BYTES = 1 << 20;

  /** Maintained by {@link CreditPool}. */
  CreditPool.@Nullable Credit credit;

  /** The table that has had most of the client's recent bytes, or 0 before the first. */
  int tableId;

  /** The lead of {@link #tableId} in a majority vote. */
  private long tableLeadBytes;

  private final RpcPeer peer;
  private final MemoryBudget budget;
  private final Flow writeFlow = new Flow();
  private final Flow readFlow = new Flow();
  private long requestBytes;

  /** The responses that are being computed, or are held until a commit. */
  private long unsentBytes;

  private long unreadBytes;

  /** The client must have read this much of its stream by {@link #readDeadlineNanos}. */
  private long dueOffset;

  private long readDeadlineNanos;

  /** The responses whose reading is being timed. */
  private record RateSample(long startOffset, long endOffset, long deadlineNanos) {}

  private @Nullable RateSample rateSample;

  /** How much the client reads in {@link #RATE_WINDOW_NANOS}. Unlimited until it has been slow. */
  private long readBytesPerWindow = Long.MAX_VALUE;

  ClientAccount(RpcPeer peer, MemoryBudget budget) {
    this.peer = peer;
    this.budget = budget;
  }

  public RpcPeer getPeer() {
    return peer;
  }

  /** Counts {@code byteCount} bytes of writes to a table toward the client's {@link Tenant}. */
  public void recordTable(int writtenTableId, int byteCount) {
    long leadBytes = tableLeadBytes + (writtenTableId == tableId ? byteCount : -byteCount);
    if (leadBytes <= 0) {
      tableId = writtenTableId;
    }
    tableLeadBytes = Math.min(Math.abs(leadBytes), MAX_TABLE_LEAD_BYTES);
  }

  public Flow getWriteFlow() {
    return writeFlow;
  }

  public Flow getReadFlow() {
    return readFlow;
  }

  /** Returns the size of the client's waiting requests. */
  public long getRequestBytes() {
    return requestBytes;
  }

  public boolean tryReserveRequest(long byteCount) {
    if (!budget.requests().admits(requestBytes + byteCount)) {
      return false;
    }
    requestBytes += byteCount;
    budget.requests().charge(byteCount);
    return true;
  }

  public void releaseRequest(long byteCount) {
    requestBytes -= byteCount;
    budget.requests().release(byteCount);
  }

  /** Returns the size of the client's responses, sent or not, that are still in this process. */
  long getResponseBytes() {
    return unsentBytes + unreadBytes;
  }

  public boolean hasUnreadResponses() {
    return unreadBytes > 0;
  }

  /** Counts a response that {@link Admission#admitsResponse} has admitted, until it is sent. */
  public void reserveResponse(long byteCount) {
    unsentBytes += byteCount;
    budget.responses().charge(byteCount);
  }

  public void releaseResponse(long byteCount) {
    unsentBytes -= byteCount;
    budget.responses().release(byteCount);
  }

  /** Measures the responses that the client has not read, and returns whether there are any. */
  boolean updateUnreadBytes() {
    long pendingBytes = peer.getPendingBytes();
    long trackedBytes = pendingBytes < MIN_TRACKED_BYTES ? 0 : pendingBytes;
    budget.responses().resize(unreadBytes, trackedBytes);
    unreadBytes = trackedBytes;
    return unreadBytes > 0;
  }

  /** Advances the measurement of {@link #readBytesPerWindow}. */
  void measureReadRate(long nowNanos) {
    long readOffset = peer.getTransmittedBytes();
    if (rateSample != null) {
      long readBytes = readOffset - rateSample.startOffset;
      if (readOffset >= rateSample.endOffset) {
        // The time is not extrapolated, because the socket's buffer takes a small response at once.
        readBytesPerWindow = Math.max(readBytesPerWindow, 2 * readBytes);
      } else if (nowNanos >= rateSample.deadlineNanos) {
        readBytesPerWindow = readBytes;
      } else {
        return;
      }
    }
    long sentOffset = peer.getSentBytes();
    rateSample =
        readOffset < sentOffset
            ? new RateSample(readOffset, sentOffset, nowNanos + RATE_WINDOW_NANOS)
            : null;
  }

  boolean isSlowToRead(long byteCount) {
    return byteCount > readBytesPerWindow;
  }

  /** Omits a client that reads nothing, because the read timeout frees its responses. */
  long getSlowResponseBytes() {
    return readBytesPerWindow > 0 && isSlowToRead(unreadBytes) ? unreadBytes : 0;
  }

  /** Closes the connection if memory is low and the client has stopped reading. */
  void enforceReadTimeout(long nowNanos) {
    long readOffset = peer.getTransmittedBytes();
    if (readOffset >= dueOffset) {
      dueOffset = Math.min(peer.getSentBytes(), readOffset + MIN_TRACKED_BYTES);
      readDeadlineNanos = nowNanos + READ_TIMEOUT_NANOS;
    } else if (nowNanos >= readDeadlineNanos && budget.responses().isUnderPressure()) {
      peer.close();
    }
  }
}
