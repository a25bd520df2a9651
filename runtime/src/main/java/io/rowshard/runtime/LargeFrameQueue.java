package io.rowshard.runtime;

import java.io.IOException;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Grants memory to the large frames that are arriving on many connections. A frame reserves its
 * whole length, so once it is granted it depends only on its sender. Confined to one loop.
 *
 * <p>A frame takes at most half of the free memory, so smaller frames do not wait for larger ones.
 * One further frame at a time is granted beyond the capacity, in arrival order, so none starves.
 *
 * <p>A paused sender's rate is unknown. While a slow sender holds memory, the waiting frames are
 * therefore <i>probed</i>, one at a time: each is read without a grant for as long as its rate
 * would complete it in 5 s. The reader charges those bytes to its budget, of which probed frames
 * take at most half.
 */
final class LargeFrameQueue {
  /** A frame of at most this size needs no reservation. While frames wait, no read is larger. */
  static final int MAX_SMALL_FRAME_BYTES = DirectSocket.MAX_TRANSFER_BYTES;

  /** While frames wait, a granted one must receive a byte within this many checks, or 5 s. */
  private static final int MAX_IDLE_CHECK_COUNT = 50;

  /** A frame is slow if it takes more than this many checks, or 5 s. */
  private static final int MAX_FAST_CHECK_COUNT = 50;

  /** A probed sender has this many checks to resume. */
  private static final int PROBE_START_CHECK_COUNT = 5;

  /** The connection of a frame. */
  interface Receiver {
    /** Stops or resumes the reads from the socket. Must not call the queue. */
    void setPaused(boolean isPaused);

    /** Runs at the keep-alive interval while the connection is paused. */
    void onStillPaused();

    /** Closes the connection, which releases its reservation. */
    void fail(IOException cause);
  }

  /** One frame's claim on memory. */
  final class Reservation {
    private final Receiver receiver;
    private final int frameBytes;
    private int idleCheckCount;
    private int grantedCheckCount;
    private long probeCheckCount;
    private int receivedBytes;
    private int allocatedBytes;
    private boolean wasProbed;

    /** What the frame takes of {@link #freeProbeBytes}. */
    private int probeBytes;

    private Reservation(Receiver receiver, int frameBytes) {
      this.receiver = receiver;
      this.frameBytes = frameBytes;
    }

    boolean isGranted() {
      return granted.contains(this);
    }

    void recordProgress(int receivedBytes, int allocatedBytes) {
      this.receivedBytes = receivedBytes;
      this.allocatedBytes = allocatedBytes;
      idleCheckCount = 0;
    }

    private void setProbeBytes(int byteCount) {
      freeProbeBytes += probeBytes - byteCount;
      probeBytes = byteCount;
    }

    private void finishWait() {
      setProbeBytes(0);
      if (probe == this) {
        probe = null;
      }
      receiver.setPaused(false);
    }

    void release() {
      if (waiting.remove(this)) {
        finishWait();
        startProbe();
      } else if (granted.remove(this)) {
        if (overflow == this) {
          overflow = null;
        } else {
          freeBytes += frameBytes;
        }
        grantWaitingFrames();
      }
    }
  }

  private final EventLoop loop;
  private final BooleanSupplier isPollingPaused;
  private final Set<Reservation> granted = new LinkedHashSet<>();
  private final Set<Reservation> waiting = new LinkedHashSet<>();
  private long freeBytes;
  private @Nullable Reservation overflow;
  private long freeProbeBytes;

  /** The waiting frame that is being read. */
  private @Nullable Reservation probe;

  private boolean isCheckScheduled;

  /** While {@code isPollingPaused}, no sender counts as idle. */
  LargeFrameQueue(EventLoop loop, long capacityBytes, BooleanSupplier isPollingPaused) {
    this.loop = loop;
    this.isPollingPaused = isPollingPaused;
    freeBytes = capacityBytes;
    freeProbeBytes = capacityBytes / 2;
  }

  boolean hasWaitingFrames() {
    return !waiting.isEmpty();
  }

  /** Pauses {@code receiver} until the reservation is granted. */
  Reservation reserve(Receiver receiver, int frameBytes) {
    Reservation reservation = new Reservation(receiver, frameBytes);
    if (!tryGrant(reservation)) {
      waiting.add(reservation);
      receiver.setPaused(true);
      scheduleCheck();
    }
    return reservation;
  }

  private boolean tryGrant(Reservation reservation) {
    if (reservation.frameBytes <= freeBytes / 2) {
      freeBytes -= reservation.frameBytes;
    } else if (overflow == null) {
      overflow = reservation;
    } else {
      return false;
    }
    granted.add(reservation);
    return true;
  }

  private void grantWaitingFrames() {
    for (Iterator<Reservation> iterator = waiting.iterator(); iterator.hasNext(); ) {
      Reservation reservation = iterator.next();
      if (tryGrant(reservation)) {
        iterator.remove();
        reservation.finishWait();
      }
    }
  }

  /** Takes the newest frame, so that a backlog of slow ones does not delay it. */
  private void startProbe() {
    if (probe != null
        || granted.stream().noneMatch(frame -> frame.grantedCheckCount > MAX_FAST_CHECK_COUNT)) {
      return;
    }
    for (Reservation reservation : waiting) {
      if (!reservation.wasProbed && reservation.frameBytes <= freeProbeBytes) {
        probe = reservation;
      }
    }
    if (probe != null) {
      probe.wasProbed = true;
      probe.setProbeBytes(probe.frameBytes);
      probe.receiver.setPaused(false);
    }
  }

  /** A slow frame keeps its bytes and its position in the queue. */
  private void pauseSlowProbe() {
    if (probe == null) {
      return;
    }
    long checkCount = ++probe.probeCheckCount - PROBE_START_CHECK_COUNT;
    if (probe.receivedBytes < probe.frameBytes * checkCount / MAX_FAST_CHECK_COUNT) {
      probe.setProbeBytes(probe.allocatedBytes);
      probe.receiver.setPaused(true);
      probe = null;
    }
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && hasWaitingFrames()) {
      isCheckScheduled = true;
      loop.schedule(KeepAliveSender.INTERVAL_NANOS, this::checkConnections);
    }
  }

  /** Counts checks instead of time, so that a stall of this process closes no connection. */
  private void checkConnections() {
    isCheckScheduled = false;
    if (hasWaitingFrames() && !isPollingPaused.getAsBoolean()) {
      for (Reservation reservation : List.copyOf(granted)) {
        reservation.grantedCheckCount++;
        if (++reservation.idleCheckCount > MAX_IDLE_CHECK_COUNT) {
          reservation.receiver.fail(
              new IOException(
                  "the sender of a frame of %d bytes is idle, and %d frames wait for memory"
                      .formatted(reservation.frameBytes, waiting.size())));
        }
      }
      pauseSlowProbe();
      startProbe();
    }
    List.copyOf(waiting).forEach(reservation -> reservation.receiver.onStillPaused());
    scheduleCheck();
  }
}
