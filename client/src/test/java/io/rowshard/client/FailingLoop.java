package io.rowshard.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.rowshard.client.internal.CallbackDispatcher;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.client.internal.SupervisedLoop;
import io.rowshard.client.internal.SupervisedNetwork;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.Connection;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import io.rowshard.simulator.SimulatedProcess;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** The loop and network of a supervised client, in which any call may run out of memory. */
final class FailingLoop implements EventLoop, Network {
  double failureProbability;
  int abortCount;

  private final SimulatedProcess process;
  private final SupervisedLoop supervised = new SupervisedLoop(this);

  FailingLoop(SimulatedProcess process) {
    this.process = process;
  }

  /** Connects as {@link RowshardClient} does. */
  ClientCore createClient(ClientConfig.Builder config, Executor callbackThreads) {
    CallbackDispatcher dispatcher = new CallbackDispatcher(this, callbackThreads);
    ClientCore client =
        new ClientCore(
            config.build(),
            ClientTuning.defaults(),
            supervised,
            new SupervisedNetwork(supervised, this),
            dispatcher);
    supervised.addRestartListener(cause -> dispatcher.resumeDelivery());
    supervised.addRestartListener(client::restart);
    return client;
  }

  @Override
  public long getMonotonicNanos() {
    injectFailure();
    return process.getMonotonicNanos();
  }

  @Override
  public long getWallClockMillis() {
    return process.getWallClockMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    injectFailure();
    return process.getRandom();
  }

  @Override
  public void execute(Runnable task) {
    injectFailure();
    process.execute(() -> runGuarded(task));
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    injectFailure();
    return process.schedule(delayNanos, () -> runGuarded(task));
  }

  @Override
  public <T> CompletableFuture<T> submit(Pool pool, Callable<T> task) {
    return process.submit(pool, task);
  }

  @Override
  public void abort(Throwable cause) {
    abortCount++;
    supervised.abort(cause);
  }

  @Override
  public Connection connect(Address address, Connection.Handler handler) {
    injectFailure();
    return process
        .getNetwork()
        .connect(
            address,
            new Connection.Handler() {
              @Override
              public void onOpen() {
                runGuarded(handler::onOpen);
              }

              @Override
              public void onFrame(ByteBuf frame) {
                runGuarded(() -> handler.onFrame(frame));
              }

              @Override
              public void onClose(IOException cause) {
                runGuarded(() -> handler.onClose(cause));
              }
            });
  }

  @Override
  public Listener listen(
      Address address, int maxFrameBytes, Function<Connection, Connection.Handler> acceptor)
      throws IOException {
    return process.getNetwork().listen(address, maxFrameBytes, acceptor);
  }

  @Override
  public ByteBufAllocator getAllocator() {
    injectFailure();
    return process.getNetwork().getAllocator();
  }

  /** Any other exception is a defect, and fails the simulation. */
  private void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (OutOfMemoryError e) {
      abort(e);
    }
  }

  /** Spares {@link SupervisedLoop#abort}, which would wait in real time. */
  private void injectFailure() {
    if (process.getRandom().nextDouble() < failureProbability
        && StackWalker.getInstance()
            .walk(frames -> frames.noneMatch(frame -> frame.getMethodName().equals("abort")))) {
      throw new OutOfMemoryError("injected");
    }
  }
}
