package io.rowshard.coordinator.clock;

import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.rpc.RpcException;
import org.jspecify.annotations.Nullable;

/** One attempt of the command {@code confirm-time}. */
public final class TimeConfirmation {
  private final Metadata metadata;
  private final ClockMonitor clocks;
  private final ExpiryTime expiryTime;
  private final AdminRequest request;

  /** An operator may have just corrected the clocks, so earlier readings must not be confirmed. */
  private final long startNanos;

  private boolean isApplied;

  public TimeConfirmation(
      Metadata metadata, ClockMonitor clocks, ExpiryTime expiryTime, AdminRequest request)
      throws RpcException {
    metadata.getClusterVersion().checkEnabled(Feature.TIME_CONFIRMATION);
    this.metadata = metadata;
    this.clocks = clocks;
    this.expiryTime = expiryTime;
    this.request = request;
    startNanos = clocks.requestNewSamples();
  }

  /** Returns what the command waits for, or null once the servers have the confirmed time. */
  public @Nullable String advanceCommand() throws RpcException {
    if (!isApplied && !expiryTime.isCommittingConfirmation()) {
      long timeMillis = clocks.findVotedMillisSince(startNanos);
      if (timeMillis == 0) {
        return ClockMonitor.NO_MAJORITY_REASON;
      }
      metadata.applyOnce(
          request.getCommandId(),
          () -> expiryTime.confirmTime(timeMillis, request.getConfirmTime().getDiscardStep()));
      isApplied = true;
    }
    if (expiryTime.isCommittingConfirmation()) {
      return "the confirmed time is not committed yet";
    }
    String address = clocks.findServerWithEarlierLimit(expiryTime.getLimitMillis());
    return address == null ? null : "server " + address + " lacks the confirmed time";
  }
}
