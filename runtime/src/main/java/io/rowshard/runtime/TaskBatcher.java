package io.rowshard.runtime;

import java.util.ArrayList;
import java.util.List;

/** Passes the tasks of one iteration of a loop to another loop, in order, with one wake-up. */
final class TaskBatcher {
  private final EventLoop source;
  private final EventLoop target;
  private List<Runnable> tasks = new ArrayList<>();

  TaskBatcher(EventLoop source, EventLoop target) {
    this.source = source;
    this.target = target;
  }

  /** Adds a task. Call this on the source loop. */
  void add(Runnable task) {
    if (tasks.isEmpty()) {
      source.execute(this::transferBatch);
    }
    tasks.add(task);
  }

  private void transferBatch() {
    List<Runnable> batch = tasks;
    tasks = new ArrayList<>(batch.size());
    target.execute(() -> runBatch(batch));
  }

  interface Prefetchable extends Runnable {
    long prefetch();
  }

  long sink;
  int batchCount;
  final long[] nanos = new long[4], counts = new long[4], pre = new long[4];
  static final int[] W = {0, 8, 32, 1000};
  final java.util.Random random = new java.util.Random();

  private void runBatch(List<Runnable> batch) {
    if (batch.size() < 50 || !(batch.get(0) instanceof Prefetchable)) {
      batch.forEach(Runnable::run);
      return;
    }
    int v = random.nextInt(4);
    int w = W[v];
    long t0 = System.nanoTime();
    long p = 0;
    for (int i = 0; i < batch.size(); i++) {
      if (w > 0 && i % w == 0) {
        long t1 = System.nanoTime();
        long s = 0;
        for (int j = i; j < Math.min(batch.size(), i + w); j++) {
          if (batch.get(j) instanceof Prefetchable f) s += f.prefetch();
        }
        sink += s;
        p += System.nanoTime() - t1;
      }
      batch.get(i).run();
    }
    long t = System.nanoTime() - t0;
    if (t < batch.size() * 25000L) {
      nanos[v] += t;
      pre[v] += p;
      counts[v] += batch.size();
    }
    if (++batchCount % 700 == 0) {
      StringBuilder b = new StringBuilder("PF");
      for (int i = 0; i < 4; i++) {
        b.append(
            " w"
                + W[i]
                + "="
                + nanos[i] / Math.max(1, counts[i])
                + "("
                + pre[i] / Math.max(1, counts[i])
                + ")");
        nanos[i] = counts[i] = pre[i] = 0;
      }
      org.slf4j.LoggerFactory.getLogger(TaskBatcher.class).warn(b.toString());
    }
  }
}
