package io.rowshard.testing.bytecode;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;

/**
 * A thread that counts the work of the classes of a {@link RewritingClassLoader}. One unit of work
 * is a call, a loop iteration or the copy of 64 array elements. Unlike CPU time, the count is the
 * same in every execution.
 */
public final class MeteredThread extends Thread {
  private static final int COPIED_ELEMENTS_PER_UNIT = 64;

  private final List<Object> referents = new ArrayList<>();
  private long workCount;
  private long workCountBeforeExclusion;
  private int exclusionDepth;

  private MeteredThread(Runnable task) {
    super(task, "simulation");
    setDaemon(true);
  }

  /** Runs {@code task} on a new thread, and returns its result or throws its exception. */
  public static <T> T runTask(Supplier<T> task) {
    FutureTask<T> future = new FutureTask<>(task::get);
    new MeteredThread(future).start();
    try {
      return requireNonNull(Uninterruptibles.getUninterruptibly(future));
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    }
  }

  /** Returns the units of work of the calling thread, which are 0 unless it is metered. */
  public static long getWorkCount() {
    return currentThread() instanceof MeteredThread thread ? thread.workCount : 0;
  }

  // Only the code that WorkInstrumenter inserts calls the following methods.

  public static void countUnit() {
    if (currentThread() instanceof MeteredThread thread) {
      thread.workCount++;
    }
  }

  public static void countCopy(int elementCount) {
    if (currentThread() instanceof MeteredThread thread) {
      thread.workCount += elementCount / COPIED_ELEMENTS_PER_UNIT;
    }
  }

  /** Keeps a weak reference from being cleared, so that no work depends on garbage collection. */
  public static void retainReferent(Object referent) {
    if (currentThread() instanceof MeteredThread thread) {
      thread.referents.add(referent);
    }
  }

  public static void enterExcludedMethod() {
    if (currentThread() instanceof MeteredThread thread && thread.exclusionDepth++ == 0) {
      thread.workCountBeforeExclusion = thread.workCount;
    }
  }

  /** Discards the work since the outermost {@link #enterExcludedMethod}. */
  public static void exitExcludedMethod() {
    if (currentThread() instanceof MeteredThread thread && --thread.exclusionDepth == 0) {
      thread.workCount = thread.workCountBeforeExclusion;
    }
  }
}
