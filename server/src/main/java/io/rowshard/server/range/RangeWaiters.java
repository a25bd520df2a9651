package io.rowshard.server.range;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.rowshard.runtime.CoalescedTask;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.SlicedExecutor;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * The requests that wait for ranges to change. Thousands may wait for one range, so each range is
 * checked once, and its requests resume over several steps. Confined to the event loop.
 *
 * @param <K> a range, as a request names it
 * @param <W> a request
 */
public final class RangeWaiters<K, W> {
  private final BiPredicate<K, W> mustWait;
  private final Consumer<W> resumer;
  private final SetMultimap<K, W> waitersByRange = LinkedHashMultimap.create();
  private final SlicedExecutor executor;
  private final CoalescedTask check;

  /**
   * Creates an empty set of requests.
   *
   * @param mustWait decides for all requests of a range, given the oldest
   * @param resumer continues a request, which has been removed from that range only
   */
  public RangeWaiters(EventLoop loop, BiPredicate<K, W> mustWait, Consumer<W> resumer) {
    this.mustWait = mustWait;
    this.resumer = resumer;
    executor = new SlicedExecutor(loop);
    check = new CoalescedTask(loop, this::checkRanges);
  }

  public void addWaiter(K range, W waiter) {
    waitersByRange.put(range, waiter);
  }

  public void removeWaiter(K range, W waiter) {
    waitersByRange.remove(range, waiter);
  }

  /** Ends the wait of {@code waiter} for {@code range}, unless it has ended. */
  public void resumeWaiter(K range, W waiter) {
    if (waitersByRange.remove(range, waiter)) {
      executor.execute(() -> resumer.accept(waiter));
    }
  }

  /** Must follow each event that may end a wait. */
  public void scheduleCheck() {
    if (!waitersByRange.isEmpty()) {
      check.requestRun();
    }
  }

  private void checkRanges() {
    for (K range : List.copyOf(waitersByRange.keySet())) {
      if (!mustWait.test(range, waitersByRange.get(range).iterator().next())) {
        List.copyOf(waitersByRange.get(range)).forEach(waiter -> resumeWaiter(range, waiter));
      }
    }
  }
}
