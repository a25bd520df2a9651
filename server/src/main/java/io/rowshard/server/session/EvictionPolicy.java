package io.rowshard.server.session;

import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Selects the outcomes to evict. A client that has writes to resolve claims its outcomes, and
 * renews the claim, which a crashed client cannot do. Claimed outcomes are evicted only while they
 * are the larger part, so that they lock out no other client.
 */
final class EvictionPolicy {
  /** Many renewal intervals, so that a claim outlasts a pause or a short partition. */
  static final long CLAIM_DURATION_MILLIS = 60_000;

  /** Outcomes move to {@link #claimed} only when they are selected. */
  private final EvictionQueue unclaimed = new EvictionQueue();

  private final EvictionQueue claimed = new EvictionQueue();

  /** In ascending order. */
  private final Object2LongLinkedOpenHashMap<SessionId> claimExpiriesMillis =
      new Object2LongLinkedOpenHashMap<>();

  void renewClaim(SessionId id, long nowMillis) {
    claimExpiriesMillis.putAndMoveToLast(id, nowMillis + CLAIM_DURATION_MILLIS);
  }

  void expireClaims(long nowMillis) {
    int previousCount = claimExpiriesMillis.size();
    while (!claimExpiriesMillis.isEmpty()
        && claimExpiriesMillis.getLong(claimExpiriesMillis.firstKey()) <= nowMillis) {
      claimExpiriesMillis.removeFirstLong();
    }
    if (claimExpiriesMillis.size() < previousCount) {
      for (SessionOutcomes outcomes : claimed.listOutcomes()) {
        if (!claimExpiriesMillis.containsKey(outcomes.id)) {
          setClaimed(outcomes, false, nowMillis);
        }
      }
    }
  }

  /** See {@link EvictionQueue#update}. */
  void updateOutcomes(SessionOutcomes outcomes, long oldBytes, long nowMillis) {
    getQueue(outcomes).update(outcomes, oldBytes, nowMillis);
  }

  void removeOutcomes(SessionOutcomes outcomes) {
    getQueue(outcomes).remove(outcomes, outcomes.getMemoryBytes());
  }

  /** See {@link EvictionQueue#findVictim}. */
  @Nullable SessionOutcomes findVictim(long nowMillis) {
    SessionOutcomes victim;
    while ((victim = unclaimed.findVictim(nowMillis)) != null
        && claimExpiriesMillis.containsKey(victim.id)) {
      setClaimed(victim, true, nowMillis);
    }
    return victim == null && claimed.getTotalBytes() > unclaimed.getTotalBytes()
        ? claimed.findVictim(nowMillis)
        : victim;
  }

  private void setClaimed(SessionOutcomes outcomes, boolean isClaimed, long nowMillis) {
    removeOutcomes(outcomes);
    outcomes.isClaimed = isClaimed;
    updateOutcomes(outcomes, 0, nowMillis);
  }

  private EvictionQueue getQueue(SessionOutcomes outcomes) {
    return outcomes.isClaimed ? claimed : unclaimed;
  }
}
