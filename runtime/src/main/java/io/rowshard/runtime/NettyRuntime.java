package io.rowshard.runtime;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One production event loop with its background pools. Thread-safe. All threads are daemons, and a
 * pool starts a thread only when it has a task for it.
 */
public final class NettyRuntime implements AutoCloseable {
  /** The exit status of a node that stopped on an unexpected exception (EX_SOFTWARE). */
  public static final int ABORT_EXIT_STATUS = 70;

  private static final Logger LOG = LoggerFactory.getLogger(NettyRuntime.class);

  private final NettyEventLoop eventLoop;

  private NettyRuntime(NettyEventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /**
   * Starts an event loop.
   *
   * @param abortHandler receives the cause of each {@link EventLoop#abort}. A node passes {@link
   *     #halt}; a library passes a handler that returns, after which the loop continues.
   */
  public static NettyRuntime create(String threadName, Consumer<Throwable> abortHandler) {
    return new NettyRuntime(new NettyEventLoop(threadName, abortHandler));
  }

  /** Logs {@code cause} and ends the process without running shutdown hooks. */
  public static void halt(Throwable cause) {
    try {
      LOG.error("Stopping the process after an unexpected exception", cause);
      System.err.close(); // A node buffers its log.
    } finally {
      Runtime.getRuntime().halt(ABORT_EXIT_STATUS);
    }
  }

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  /** Returns a network without encryption or authentication. */
  public Network createNetwork() {
    return createNetwork(null);
  }

  /** Returns a network with mutual TLS, or without it if {@code credentials} is null. */
  public Network createNetwork(@Nullable TlsCredentials credentials) {
    return new NettyNetwork(eventLoop, credentials, new HostRecords(InetAddress::getAllByName));
  }

  public boolean isInEventLoop() {
    return eventLoop.getIoLoop().inEventLoop();
  }

  /**
   * Runs {@code task} on the loop and waits for it. The task's exception is thrown to the caller
   * and does not abort.
   *
   * @throws IllegalStateException if called on the loop, or if the runtime is closed
   */
  @SuppressWarnings("NullAway") // The result is null only if the task returns null.
  public <T> T call(Callable<T> task) throws IOException {
    checkState(!isInEventLoop(), "call() would deadlock on the event loop thread");
    FutureTask<T> result = new FutureTask<>(task);
    eventLoop.execute(result);
    while (true) {
      try {
        return Uninterruptibles.getUninterruptibly(result, 100, TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        checkState(
            result.isDone() || !eventLoop.getIoLoop().isTerminated(), "the runtime is closed");
      } catch (ExecutionException e) {
        Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
        Throwables.throwIfInstanceOf(cause, IOException.class);
        Throwables.throwIfUnchecked(cause);
        throw new IllegalStateException(cause);
      }
    }
  }

  /**
   * Runs the tasks that are already queued, closes all sockets and stops the threads. Later tasks
   * and timers are discarded. Waits for the threads, unless it is called on the loop.
   */
  @Override
  public void close() {
    eventLoop.close();
  }

  /** Initializes the classes that sending a frame needs, without opening a socket. */
  public static void initializeNetworkClasses() {
    NettyNetwork.initializeClasses();
  }

  /** Returns the names of the optional native libraries that failed to load. */
  public static List<String> listMissingNativeLibraries(boolean usesTls) {
    List<String> names = new ArrayList<>();
    if (!Epoll.isAvailable()) {
      names.add("epoll");
    }
    if (usesTls && !OpenSsl.isAvailable()) {
      names.add("BoringSSL");
    }
    return names;
  }
}
