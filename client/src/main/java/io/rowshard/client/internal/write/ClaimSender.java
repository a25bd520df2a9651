package io.rowshard.client.internal.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.RetrySchedule;
import io.rowshard.client.internal.routing.Locator;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.ClaimOutcomesRequest;
import io.rowshard.runtime.StepTimer;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * Tells the servers that retain the outcomes of unknown writes that this client is alive and may
 * resolve them. Those servers then evict the outcomes of crashed clients first.
 */
final class ClaimSender {
  /** A range's new owner evicts nothing for 5 s, which leaves time to find it. */
  private static final long RENEWAL_INTERVAL_NANOS = SECONDS.toNanos(2);

  private final ClientContext context;
  private final Locator locator;
  private final PendingWriteTracker tracker;
  private final UUID session;
  private final StepTimer timer;

  /** Not iterated. */
  private final Map<ServerQueue, Claim> claims = new HashMap<>();

  private boolean isRunning;

  ClaimSender(ClientContext context, Locator locator, PendingWriteTracker tracker, UUID session) {
    this.context = context;
    this.locator = locator;
    this.tracker = tracker;
    this.session = session;
    timer = new StepTimer(context.loop(), this::renewClaims);
  }

  /** Starts the renewals if there is an unknown write. They end when all have expired. */
  void startRenewals() {
    if (!isRunning && tracker.getUnknownWrites().iterator().hasNext()) {
      isRunning = true;
      timer.runBy(context.getNowNanos());
    }
  }

  void close() {
    isRunning = false;
    timer.close();
  }

  private void renewClaims() {
    long nowNanos = context.getNowNanos();
    Map<ServerQueue, Set<Long>> rangeIdsByServer = new LinkedHashMap<>();
    isRunning = false;
    for (UnknownWrite unknown : tracker.getUnknownWrites()) {
      if (unknown.expiryNanos > nowNanos) {
        isRunning = true;
        if (unknown.queue != null) {
          rangeIdsByServer
              .computeIfAbsent(unknown.queue.server, unused -> new LinkedHashSet<>())
              .add(unknown.queue.rangeId);
        }
      }
    }
    claims.keySet().retainAll(rangeIdsByServer.keySet());
    rangeIdsByServer.forEach(
        (server, rangeIds) -> claims.computeIfAbsent(server, Claim::new).renewIfDue(rangeIds));
    if (isRunning) {
      timer.runBy(getNextRenewalNanos());
    }
  }

  /** All servers share these times, since each renewal visits all unknown writes. */
  private long getNextRenewalNanos() {
    long nowNanos = context.getNowNanos();
    long phaseNanos = Math.floorMod(session.getLeastSignificantBits(), RENEWAL_INTERVAL_NANOS);
    return nowNanos
        + RENEWAL_INTERVAL_NANOS
        - Math.floorMod(nowNanos - phaseNanos, RENEWAL_INTERVAL_NANOS);
  }

  /** The requests to one server, of which at most one is in flight. */
  private final class Claim {
    private final ServerQueue server;
    private final RetrySchedule retries = new RetrySchedule(context, RetrySchedule.OUTAGE_BACKOFF);
    private long dueNanos = Long.MIN_VALUE;

    Claim(ServerQueue server) {
      this.server = server;
    }

    void renewIfDue(Set<Long> rangeIds) {
      if (context.getNowNanos() < dueNanos) {
        timer.runBy(dueNanos);
      } else if (!server.health.hasChannel()) {
        handleFailure(new IOException("the ranges have no owner"));
      } else {
        sendRequest(rangeIds);
      }
    }

    private void sendRequest(Set<Long> rangeIds) {
      dueNanos = Long.MAX_VALUE;
      ClaimOutcomesRequest request =
          ClaimOutcomesRequest.newBuilder()
              .setSessionHigh(session.getMostSignificantBits())
              .setSessionLow(session.getLeastSignificantBits())
              .addAllRangeIds(Iterables.limit(rangeIds, Limits.MAX_REQUEST_MUTATION_COUNT))
              .build();
      // A timeout closes the connection, so it must not precede that of the writes that share it.
      long silenceNanos = server.retries.getRequestTimeoutNanos();
      context
          .loop()
          .observe(
              server
                  .health
                  .getChannel()
                  .callWhileResponsive(
                      Methods.CLAIM_OUTCOMES,
                      request,
                      silenceNanos,
                      silenceNanos,
                      MILLISECONDS.toNanos(Limits.MAX_DELIVERY_TIMEOUT_MILLIS)),
              response -> {
                retries.recordProgress();
                scheduleRenewal(getNextRenewalNanos());
              },
              this::handleFailure);
    }

    /** The ranges may have another owner. */
    private void handleFailure(IOException failure) {
      if (isRunning && claims.get(server) == this) {
        scheduleRenewal(retries.recordFailure(failure, context.getNowNanos()));
        locator.watchMap(retries.getWaitStartNanos());
      }
    }

    private void scheduleRenewal(long renewalNanos) {
      dueNanos = renewalNanos;
      timer.runBy(renewalNanos);
    }
  }
}
