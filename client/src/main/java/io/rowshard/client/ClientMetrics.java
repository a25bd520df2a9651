package io.rowshard.client;

import java.util.List;

/** A live view of one client's counters, cumulative since it connected. Thread-safe. */
public interface ClientMetrics {
  /** Returns the number of write requests sent, retries included. */
  long getWriteRequestCount();

  /** Returns the requests for permission to send a backlog or refused rows. */
  long getCreditRequestCount();

  /** Returns the number of range map requests sent, retries and long polls included. */
  long getLocationRequestCount();

  /** Returns the number of probes sent to servers whose connection had failed. */
  long getProbeRequestCount();

  /** Returns the number of get and scan requests sent, retries included. */
  long getReadRequestCount();

  /** Returns the number of rows in all write requests, retries included. */
  long getSentRowCount();

  /** Returns the bytes of all write requests, retries included. */
  long getSentBytes();

  /** Returns the number of rows in write requests that were not the row's first attempt. */
  long getRetriedRowCount();

  long getSavedRowCount();

  long getNotAppliedRowCount();

  long getUnknownRowCount();

  /** Returns the buffer bytes now held by rows that have no outcome yet. */
  long getBufferedBytes();

  /** Returns the sum over rows of the time from {@code write} to the first attempt. */
  long getQueueTimeNanos();

  /** Returns the sum over write requests of the time from sending to the reply or the failure. */
  long getRequestTimeNanos();

  /** Returns the total time that {@code write} calls were blocked by backpressure. */
  long getBlockedTimeNanos();

  /**
   * Returns the addresses of the servers that are down, silent, or have not replied for the stall
   * timeout.
   */
  List<String> getUnhealthyServers();
}
