package io.rowshard.runtime;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A thread pool that hands each task to the most recently idle thread. A task costs one wake-up,
 * and the pool has only as many threads as tasks have ever run at once. Thread-safe.
 *
 * <p>Threads are never interrupted, because an interrupt closes the file being read or written.
 */
final class WorkerPool {
  /** Work that throws no exception. */
  interface Task {
    /**
     * Returns the action that announces the result. It runs once the thread counts as idle, so a
     * task submitted in response reuses that thread.
     */
    Runnable run();
  }

  private final String name;
  private final int maxThreadCount;
  private final Deque<Task> queuedTasks = new ArrayDeque<>();
  private final Deque<Worker> idleWorkers = new ArrayDeque<>();
  private final ArrayList<Thread> threads = new ArrayList<>();
  private volatile boolean closed;

  WorkerPool(String name, int maxThreadCount) {
    this.name = name;
    this.maxThreadCount = maxThreadCount;
  }

  void execute(Task task) {
    Worker worker;
    synchronized (this) {
      if (closed) {
        return;
      }
      worker = idleWorkers.pollFirst();
      if (worker == null) {
        if (threads.size() == maxThreadCount || !tryStartWorker(task)) {
          queuedTasks.add(task);
        }
        return;
      }
      worker.nextTask = task;
    }
    LockSupport.unpark(worker.thread);
  }

  /** Returns false if the process cannot create a thread now, but an existing one can take over. */
  private boolean tryStartWorker(Task firstTask) {
    try {
      startWorker(firstTask);
      return true;
    } catch (OutOfMemoryError e) {
      if (threads.isEmpty()) {
        throw e;
      }
      return false;
    }
  }

  private void startWorker(Task firstTask) {
    Worker worker = new Worker(name + "-" + threads.size());
    worker.nextTask = firstTask;
    threads.ensureCapacity(threads.size() + 1);
    worker.thread.setDaemon(true);
    worker.thread.start();
    threads.add(worker.thread); // Not earlier: a thread that failed to start must not count.
  }

  private synchronized void assignTaskOrMarkIdle(Worker worker) {
    worker.nextTask = queuedTasks.poll();
    if (worker.nextTask == null) {
      idleWorkers.addFirst(worker);
    }
  }

  private synchronized void removeWorker(Worker worker) {
    idleWorkers.remove(worker);
    threads.remove(worker.thread);
  }

  /** Discards the queued tasks. Each thread ends after its current task. */
  synchronized void close() {
    closed = true;
    queuedTasks.clear();
    threads.forEach(LockSupport::unpark);
  }

  void awaitTermination(Duration timeout) {
    long startNanos = System.nanoTime();
    List<Thread> startedThreads;
    synchronized (this) {
      startedThreads = List.copyOf(threads);
    }
    startedThreads.forEach(
        thread ->
            Uninterruptibles.joinUninterruptibly(
                thread, timeout.minusNanos(System.nanoTime() - startNanos)));
  }

  private final class Worker {
    final Thread thread;
    volatile @Nullable Task nextTask;

    Worker(String threadName) {
      thread = new Thread(this::runTasks, threadName);
    }

    private void runTasks() {
      try {
        while (!closed) {
          if (!runNextTask()) {
            LockSupport.park(this);
          }
        }
      } catch (Error e) {
        removeWorker(this);
        throw e;
      }
    }

    /** A separate frame, so that a parked thread keeps no reference to its last task. */
    private boolean runNextTask() {
      Task task = nextTask;
      if (task == null) {
        return false;
      }
      Runnable announcement = task.run();
      assignTaskOrMarkIdle(this);
      announcement.run();
      return true;
    }
  }
}
