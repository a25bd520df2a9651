package io.rowshard.protocol.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.protocol.proto.ServerInfo;

/**
 * The rules that stop an owner whose log no fence can reach. All times are on monotonic clocks.
 *
 * <p>Only two things renew a lease: a heartbeat of an open log that a commit of its coordinator's
 * term has followed, and confirmations from a majority of the {@linkplain #isMember member}
 * machines <em>in the owner's map</em>. A coordinator <em>revokes</em> a lease by closing the log
 * and rewriting the owner's map entry. A server that has applied that map version never confirms
 * the log again, even after a restart.
 *
 * <p>Invariant: a fence is omitted only {@link #EXPIRY_WAIT_NANOS} after the lease is revoked and
 * the servers that have not applied the revocation are either no majority in any map that the owner
 * can have, or all declared lost. Only the latter case relies on the operator.
 */
public final class LogLeases {
  /**
   * A log acknowledges for this long after the start of the last call that confirmed it as open.
   */
  public static final long DURATION_NANOS = SECONDS.toNanos(10);

  /**
   * A coordinator's wait for the expiry. It includes the last heartbeat responses of a deposed
   * leader of release 0.3.0, which awaits no commit.
   */
  public static final long EXPIRY_WAIT_NANOS = DURATION_NANOS + SECONDS.toNanos(5);

  private LogLeases() {}

  /** Returns whether {@code server} counts. An evicted one may return beyond a partition. */
  public static boolean isMember(ServerInfo server) {
    return server.getLive()
        || !(server.getDeclaredLost() || server.getState() == ServerInfo.State.DECOMMISSIONED);
  }
}
