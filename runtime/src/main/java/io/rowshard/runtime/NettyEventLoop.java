package io.rowshard.runtime;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.IoHandlerFactory;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The production {@link EventLoop}: one Netty thread, the system clocks and the thread pools. */
final class NettyEventLoop implements EventLoop {
  /** Shared by all loops, so their readings compare. A time of zero lies well in the past. */
  private static final long ORIGIN_NANOS = System.nanoTime() - TimeUnit.DAYS.toNanos(1);

  private static final Logger LOG = LoggerFactory.getLogger(NettyEventLoop.class);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private final String threadName;
  private final IoLoop ioLoop;
  private final TimerSlots timerSlots;
  private final List<NettyEventLoop> relayLoops = new ArrayList<>();
  private final Consumer<Throwable> abortHandler;
  private final Map<Pool, WorkerPool> pools = new EnumMap<>(Pool.class);
  private final WorkerPool resolverPool;
  private final WorkerPool reloadPool;
  private final RandomGenerator random = createRandom();

  NettyEventLoop(String threadName, Consumer<Throwable> abortHandler) {
    this(threadName, () -> false, abortHandler);
  }

  /** While {@code isReceiverFull}, each read of a socket is minimal. */
  NettyEventLoop(
      String threadName, BooleanSupplier isReceiverFull, Consumer<Throwable> abortHandler) {
    this.threadName = threadName;
    this.abortHandler = abortHandler;
    for (Pool pool : Pool.values()) {
      String poolName = threadName + "-" + pool.name().toLowerCase(Locale.ROOT);
      pools.put(pool, new WorkerPool(poolName, getMaxThreadCount(pool)));
    }
    resolverPool = new WorkerPool(threadName + "-resolver", 8);
    reloadPool = new WorkerPool(threadName + "-reload", 8);
    IoHandlerFactory transport = Transport.createHandlerFactory();
    ioLoop =
        new IoLoop(
            threadName,
            executor -> new DirectReadHandler(transport.newHandler(executor), isReceiverFull),
            abortHandler);
    timerSlots = new TimerSlots(ioLoop);
    ioLoop.start();
  }

  private static int getMaxThreadCount(Pool pool) {
    return switch (pool) {
      case LOG -> 32; // Blocked on the device; one write in flight for each replicated log.
      case DISK_READ, READ -> 16;
      case REPLICA -> 48; // Blocked on the device; each flush and merge writes three replicas.
      case DELETE -> 4;
      case BACKUP -> 256; // A hung location keeps up to eight threads, and must not stop others.
      // More threads than cores would only take the CPU from the event loop.
      case FLUSH -> Math.min(8, Runtime.getRuntime().availableProcessors());
      case COMPACTION -> Math.max(2, Math.min(4, Runtime.getRuntime().availableProcessors() / 2));
    };
  }

  /** Session IDs come from this source, so it needs 128 bits of seed; one generator takes 64. */
  private static RandomGenerator createRandom() {
    SecureRandom seeds = new SecureRandom();
    SplittableRandom first = new SplittableRandom(seeds.nextLong());
    SplittableRandom second = new SplittableRandom(seeds.nextLong());
    return () -> first.nextLong() ^ second.nextLong();
  }

  /** Starts a relay that ends with this loop. Call this on the loop. */
  SocketRelay startRelay() {
    SocketRelay relay = new SocketRelay(threadName + "-relay", this);
    relayLoops.add(relay.getLoop());
    ioLoop.enablePollsWithinGeneration();
    return relay;
  }

  /** Starts a loop for a UDP socket, which ends with this loop. Call this on the loop. */
  NettyEventLoop startDatagramLoop() {
    NettyEventLoop loop = new NettyEventLoop(threadName + "-relay-udp", this::abort);
    relayLoops.add(loop);
    return loop;
  }

  IoLoop getIoLoop() {
    return ioLoop;
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime() - ORIGIN_NANOS;
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    ioLoop.executeAfterIo(task, 0);
  }

  @Override
  public void executeAll(List<Runnable> tasks) {
    ioLoop.executeAllAfterIo(tasks);
  }

  @Override
  public void executeWithin(long maxDelayNanos, Runnable task) {
    ioLoop.executeAfterIo(task, maxDelayNanos);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    if (delayNanos >= TimerSlots.MIN_DELAY_NANOS) {
      return timerSlots.schedule(getMonotonicNanos(), delayNanos, task);
    }
    Future<?> future =
        ioLoop.schedule(() -> ioLoop.runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public <T> CompletableFuture<T> submit(Pool pool, Callable<T> task) {
    return submit(requireNonNull(pools.get(pool)), task);
  }

  private <T> CompletableFuture<T> submit(WorkerPool pool, Callable<T> task) {
    CompletableFuture<T> future = new CompletableFuture<>();
    pool.execute(
        () -> {
          try {
            T result = task.call();
            return () -> ioLoop.executeCompletion(() -> future.complete(result));
          } catch (Throwable failure) {
            return () -> ioLoop.executeCompletion(() -> future.completeExceptionally(failure));
          }
        });
    return future;
  }

  /** Runs a blocking name lookup where it delays neither the loop nor disk work. */
  <T> CompletableFuture<T> submitLookup(Callable<T> lookup) {
    return submit(resolverPool, lookup);
  }

  /** Runs a reload of TLS files, for which connections wait, where no name lookup delays it. */
  <T> CompletableFuture<T> submitReload(Callable<T> reload) {
    return submit(reloadPool, reload);
  }

  @Override
  public void abort(Throwable cause) {
    abortHandler.accept(cause);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Termination is awaited through the executor.
  void close() {
    execute(
        () -> {
          relayLoops.forEach(NettyEventLoop::close);
          pools.values().forEach(WorkerPool::close);
          resolverPool.close();
          reloadPool.close();
          ioLoop.shutdownGracefully(0, CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        });
    if (!ioLoop.inEventLoop()) {
      if (!Uninterruptibles.awaitTerminationUninterruptibly(ioLoop, CLOSE_TIMEOUT)) {
        LOG.warn("The event loop did not stop within {}", CLOSE_TIMEOUT);
      }
      pools.values().forEach(pool -> pool.awaitTermination(CLOSE_TIMEOUT));
    }
  }
}
