package io.rowshard.server.lifecycle;

import static java.util.Objects.requireNonNull;

import io.rowshard.runtime.EventLoop;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** An asynchronous semaphore whose waiters may change their priority while they wait. */
final class PrioritySemaphore<T> {
  private final EventLoop loop;
  private final int permitCount;
  private final Comparator<T> order;
  private final Map<T, Runnable> waiters = new LinkedHashMap<>();

  /** Not iterated. */
  private final Set<T> holders = new HashSet<>();

  /** The least waiter in {@code order} gets the next permit. */
  PrioritySemaphore(EventLoop loop, int permitCount, Comparator<T> order) {
    this.loop = loop;
    this.permitCount = permitCount;
    this.order = order;
  }

  /** Runs {@code onAcquired}, possibly during this call, unless {@code caller} is removed first. */
  void acquirePermit(T caller, Runnable onAcquired) {
    waiters.put(caller, onAcquired);
    grantPermits();
  }

  /** Releases the permit of {@code caller}, or ends its wait. It may have neither. */
  void remove(T caller) {
    waiters.remove(caller);
    if (holders.remove(caller) && !waiters.isEmpty()) {
      loop.execute(this::grantPermits);
    }
  }

  /** Returns an unmodifiable view. */
  Set<T> getWaiters() {
    return Collections.unmodifiableSet(waiters.keySet());
  }

  boolean isIdle() {
    return holders.isEmpty() && waiters.isEmpty();
  }

  private void grantPermits() {
    while (!waiters.isEmpty() && holders.size() < permitCount) {
      T next = Collections.min(waiters.keySet(), order);
      holders.add(next);
      requireNonNull(waiters.remove(next)).run();
    }
  }
}
