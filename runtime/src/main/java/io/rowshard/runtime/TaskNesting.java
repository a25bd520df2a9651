package io.rowshard.runtime;

import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.ForkJoinWorkerThread;

/**
 * Distinguishes the tasks that share a thread. A thread that waits for a future or joins a task can
 * run other tasks of a {@code ForkJoinPool} inside that wait.
 */
public final class TaskNesting {
  private TaskNesting() {}

  /** Returns the number of tasks that run on this thread inside a wait. Walks the whole stack. */
  public static int countNestedTasks() {
    long taskCount =
        StackWalker.getInstance().walk(frames -> frames.filter(TaskNesting::isTaskFrame).count());
    // The first task of a worker is not nested.
    return (int)
        Math.max(0, taskCount - (Thread.currentThread() instanceof ForkJoinWorkerThread ? 1 : 0));
  }

  private static boolean isTaskFrame(StackWalker.StackFrame frame) {
    return frame.getClassName().equals(ForkJoinTask.class.getName())
        && frame.getMethodName().equals("doExec");
  }
}
