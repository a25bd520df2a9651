package io.rowshard.gateway;

import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.Context;

/**
 * Interrupts a thread that works for a call when that call is cancelled or passes its deadline.
 * gRPC delivers {@code onCancel} only after the call's current callback, which may block.
 */
final class CallInterrupter implements Context.CancellationListener {
  private final Context context = Context.current();
  private final Thread thread = Thread.currentThread();

  /** Guarded by this. */
  private boolean isStopped;

  private CallInterrupter() {}

  /** Runs {@code task} for the current thread's call, and leaves no interrupt behind. */
  static void runInterruptibly(Runnable task) {
    CallInterrupter interrupter = new CallInterrupter();
    interrupter.context.addListener(interrupter, MoreExecutors.directExecutor());
    try {
      task.run();
    } finally {
      interrupter.stopInterrupts();
    }
  }

  @Override
  public synchronized void cancelled(Context cancelledContext) {
    if (!isStopped) {
      thread.interrupt();
    }
  }

  private void stopInterrupts() {
    synchronized (this) {
      isStopped = true;
      Thread.interrupted();
    }
    context.removeListener(this);
  }
}
