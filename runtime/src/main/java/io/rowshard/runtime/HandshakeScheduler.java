package io.rowshard.runtime;

import io.netty.channel.Channel;
import java.util.concurrent.Executor;

/**
 * Runs the expensive steps of a port's TLS handshakes in time slices, so that thousands of new
 * clients delay an open connection by one slice. Confined to the loop.
 *
 * <p>A handshake that has begun does not queue behind those that have not. Under a backlog, its
 * client would otherwise time out between two steps, and the first would be wasted.
 */
final class HandshakeScheduler {
  private final SlicedExecutor firstSteps;
  private final SlicedExecutor laterSteps;

  HandshakeScheduler(EventLoop loop) {
    firstSteps = new SlicedExecutor(loop);
    laterSteps = new SlicedExecutor(loop);
  }

  /** Returns the executor of one channel's steps. The channel is not read while one waits. */
  Executor createExecutor(Channel channel) {
    return new Executor() {
      private boolean hasBegun;

      @Override
      public void execute(Runnable step) {
        channel.config().setAutoRead(false);
        (hasBegun ? laterSteps : firstSteps)
            .execute(
                () -> {
                  channel.config().setAutoRead(true);
                  step.run();
                });
        hasBegun = true;
      }
    };
  }
}
