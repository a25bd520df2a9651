package io.rowshard.server.lifecycle;

import static java.util.Objects.requireNonNull;

import io.rowshard.runtime.EventLoop;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** An asynchronous semaphore whose waiters may change their priority while they wait. */
final class PrioritySemaphore<T> {
  private record Waiter<T>(T caller, long sequence, Runnable onAcquired) {}

  private final EventLoop loop;
  private final int permitCount;
  private final Map<T, Waiter<T>> waiters = new LinkedHashMap<>();
  private final NavigableSet<Waiter<T>> queue;
  private long nextSequence;
  private boolean isGranting;

  /** Not iterated. */
  private final Set<T> holders = new HashSet<>();

  /**
   * The least waiter in {@code order} gets the next permit. Only {@link #changePriority} may change
   * the order.
   */
  PrioritySemaphore(EventLoop loop, int permitCount, Comparator<T> order) {
    this.loop = loop;
    this.permitCount = permitCount;
    queue =
        new TreeSet<>(
            Comparator.comparing(Waiter<T>::caller, order).thenComparingLong(Waiter::sequence));
  }

  /** Runs {@code onAcquired}, possibly during this call, unless {@code caller} is removed first. */
  void acquirePermit(T caller, Runnable onAcquired) {
    removeWaiter(caller);
    addWaiter(new Waiter<>(caller, nextSequence++, onAcquired));
    grantPermits();
  }

  /** Runs {@code change}, which may move {@code caller} in the order. It need not be waiting. */
  void changePriority(T caller, Runnable change) {
    Waiter<T> waiter = removeWaiter(caller);
    change.run();
    if (waiter != null) {
      addWaiter(waiter);
    }
  }

  private void addWaiter(Waiter<T> waiter) {
    waiters.put(waiter.caller, waiter);
    queue.add(waiter);
  }

  private @Nullable Waiter<T> removeWaiter(T caller) {
    Waiter<T> waiter = waiters.remove(caller);
    if (waiter != null) {
      queue.remove(waiter);
    }
    return waiter;
  }

  /** Releases the permit of {@code caller}, or ends its wait. It may have neither. */
  void remove(T caller) {
    removeWaiter(caller);
    if (holders.remove(caller) && !waiters.isEmpty()) {
      loop.execute(this::grantPermits);
    }
  }

  /**
   * As {@link #remove}, but the next waiter runs during this call, or during the running grant. On
   * a busy loop, a later task would leave the permit unused for longer than it was held.
   */
  void passPermit(T caller) {
    holders.remove(caller);
    grantPermits();
  }

  /** Returns an unmodifiable view. */
  Set<T> getWaiters() {
    return Collections.unmodifiableSet(waiters.keySet());
  }

  boolean isIdle() {
    return holders.isEmpty() && waiters.isEmpty();
  }

  private void grantPermits() {
    if (isGranting) {
      return;
    }
    isGranting = true;
    while (!waiters.isEmpty() && holders.size() < permitCount) {
      T next = queue.first().caller;
      holders.add(next);
      requireNonNull(removeWaiter(next)).onAcquired.run();
    }
    isGranting = false;
  }
}
