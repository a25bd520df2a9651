package io.rowshard.protocol.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.Connection;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.net.ConnectException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Calls one peer over at most one connection, which opens on demand. Requests are sent in call
 * order and never repeated. Confined to the event loop.
 *
 * <p>If a call times out and no response has arrived since it was sent, the connection is closed
 * and its other calls fail, so that a dead connection is never reused. A part of a response counts
 * as one. So does a keep-alive for {@link #call}, whose request may wait behind a large one.
 */
public final class RpcChannel {
  private static final long LOCAL_STALL_NANOS = MILLISECONDS.toNanos(100);

  private final EventLoop loop;
  private final Network network;
  private final Address address;
  private final Int2ObjectLinkedOpenHashMap<Call<?>> calls = new Int2ObjectLinkedOpenHashMap<>(2);
  private @Nullable Connection connection;
  private boolean open;
  private boolean isPeerIncompatible;
  private int nextCallId;

  /** The calls whose responses may not wait in the socket. */
  private int urgentCallCount;

  private int longPollCount;

  /** The delay that the latest of the other calls permits. */
  private long maxResponseDelayNanos;

  /** Includes each part of a response that arrives in several. */
  private long responseCount;

  private long partialResponseStartNanos = Long.MAX_VALUE;
  private long keepAliveCount;
  private long lastExtensionNanos;

  // One timer serves all calls and is left to expire, so a timely response costs no timer
  // operation.
  private EventLoop.@Nullable Timer timer;
  private long timerDeadlineNanos;

  private static final class Call<R> extends CompletableFuture<R> {
    final int callId;
    final Method<?, R> method;
    final long responseCountAtSend;
    final long keepAliveCountAtSend;
    long deadlineNanos;
    boolean isUrgent;
    boolean isLongPoll;

    /** Set if the deadline is extended while the peer shows progress. */
    @Nullable Extension extension;

    Call(
        int callId,
        Method<?, R> method,
        long deadlineNanos,
        long responseCountAtSend,
        long keepAliveCountAtSend) {
      this.callId = callId;
      this.method = method;
      this.deadlineNanos = deadlineNanos;
      this.responseCountAtSend = responseCountAtSend;
      this.keepAliveCountAtSend = keepAliveCountAtSend;
    }
  }

  /** What a call knew of the connection when it last asked for a keep-alive. */
  private static final class Extension {
    final long intervalNanos;
    final long finalDeadlineNanos;
    long frameCount = -1;
    long pendingBytes;

    Extension(long intervalNanos, long finalDeadlineNanos) {
      this.intervalNanos = intervalNanos;
      this.finalDeadlineNanos = finalDeadlineNanos;
    }
  }

  public RpcChannel(EventLoop loop, Network network, Address address) {
    this.loop = loop;
    this.network = network;
    this.address = address;
  }

  public Address getAddress() {
    return address;
  }

  /** Returns whether the connection is established. */
  public boolean isOpen() {
    return open;
  }

  /** Returns whether the peer last answered with a {@link HandshakeException}. */
  public boolean isPeerIncompatible() {
    return isPeerIncompatible;
  }

  /**
   * Returns the number of responses, parts of responses and keep-alives received so far, over all
   * connections.
   */
  public long getReceivedFrameCount() {
    return responseCount + keepAliveCount;
  }

  /** Returns when the incomplete response began to arrive, or {@link Long#MAX_VALUE} if none. */
  public long getPartialResponseStartNanos() {
    return partialResponseStartNanos;
  }

  /** Asks for a keep-alive, which a server sends however busy it is. Opens no connection. */
  public void requestKeepAlive() {
    if (connection != null && open) {
      connection.sendKeepAlive();
    }
  }

  /** Returns the bytes of requests that the operating system has not accepted yet. */
  public long getPendingBytes() {
    return connection == null ? 0 : connection.getPendingBytes();
  }

  /**
   * Sends {@code request}, which is encoded before this returns. The future completes later, with
   * the response or an {@link RpcException}.
   */
  public <Q, R> CompletableFuture<R> call(Method<Q, R> method, Q request, long timeoutNanos) {
    return startCall(method, request, timeoutNanos);
  }

  /**
   * Like {@link #call}, for a request that is costly to repeat. From {@code firstCheckNanos} on,
   * the peer must read requests or answer a keep-alive in each {@code intervalNanos}. If it does,
   * the call times out only after {@code timeoutNanos}.
   */
  public <Q, R> CompletableFuture<R> callWhileResponsive(
      Method<Q, R> method, Q request, long firstCheckNanos, long intervalNanos, long timeoutNanos) {
    Call<R> call = startCall(method, request, firstCheckNanos);
    call.extension = new Extension(intervalNanos, loop.getMonotonicNanos() + timeoutNanos);
    return call;
  }

  /**
   * Records that the peer will probably hold the call of {@code response} for seconds. Later
   * requests may then travel as datagrams, as if it were not in flight.
   */
  public void markLongPoll(CompletableFuture<?> response) {
    if (response instanceof Call<?> call && calls.get(call.callId) == call && !call.isLongPoll) {
      call.isLongPoll = true;
      longPollCount++;
    }
  }

  private <Q, R> Call<R> startCall(Method<Q, R> method, Q request, long timeoutNanos) {
    if (connection == null) {
      connection = network.connect(address, new ResponseHandler());
    }
    long deadlineNanos = loop.getMonotonicNanos() + timeoutNanos;
    Call<R> call = new Call<>(nextCallId++, method, deadlineNanos, responseCount, keepAliveCount);
    calls.put(call.callId, call);
    long delayNanos =
        request instanceof DeferrableRequest deferrable ? deferrable.getMaxResponseDelayNanos() : 0;
    call.isUrgent = delayNanos == 0;
    if (call.isUrgent) {
      urgentCallCount++;
    } else {
      maxResponseDelayNanos = delayNanos;
    }
    updateInputDelay();
    ByteBuf frame =
        Frames.encode(
            network.getAllocator(), method.id(), call.callId, method.requestCodec(), request);
    if (!call.isUrgent && calls.size() == 1 + longPollCount) {
      connection.sendDeferrable(frame);
    } else {
      connection.send(frame);
    }
    scheduleTimeout(deadlineNanos);
    return call;
  }

  private void removeCall(Call<?> call) {
    calls.remove(call.callId);
    if (call.isUrgent) {
      urgentCallCount--;
    }
    if (call.isLongPoll) {
      longPollCount--;
    }
    updateInputDelay();
  }

  private void updateInputDelay() {
    long delayNanos = urgentCallCount > 0 ? 0 : maxResponseDelayNanos;
    requireNonNull(connection)
        .setMaxInputDelay(calls.isEmpty() ? Connection.NO_INPUT_EXPECTED : delayNanos);
  }

  /** Closes the connection and fails its calls. A later call opens a new connection. */
  public void disconnect() {
    disconnect(new IOException("closed locally"));
  }

  private void disconnect(IOException cause) {
    Code code;
    isPeerIncompatible = cause instanceof HandshakeException;
    if (isPeerIncompatible) {
      code = Code.CONNECTION_REFUSED;
    } else if (cause instanceof WrongNodeException) {
      code = Code.UNREACHABLE; // A refusal would be evidence that the expected node has stopped.
    } else if (open) {
      code = Code.DISCONNECTED;
    } else if (cause instanceof SSLException) {
      code = Code.PERMISSION_DENIED;
    } else {
      code = cause instanceof ConnectException ? Code.CONNECTION_REFUSED : Code.UNREACHABLE;
    }
    if (connection != null) {
      connection.close();
      connection = null;
    }
    open = false;
    partialResponseStartNanos = Long.MAX_VALUE;
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    List<Call<?>> failedCalls = List.copyOf(calls.values());
    calls.clear();
    urgentCallCount = 0;
    longPollCount = 0;
    for (Call<?> call : failedCalls) {
      call.completeExceptionally(
          new RpcException(code, describeCall(call) + " failed: " + cause.getMessage(), cause));
    }
  }

  private void scheduleTimeout(long deadlineNanos) {
    if (timer != null) {
      if (timerDeadlineNanos <= deadlineNanos) {
        return;
      }
      timer.cancel();
    }
    timerDeadlineNanos = deadlineNanos;
    timer = loop.schedule(deadlineNanos - loop.getMonotonicNanos(), this::handleTimer);
  }

  /** A late timer means that this process stalled, and responses may be waiting to be read. */
  private void handleTimer() {
    if (!calls.isEmpty() && loop.getMonotonicNanos() - timerDeadlineNanos > LOCAL_STALL_NANOS) {
      timer = loop.schedule(LOCAL_STALL_NANOS, this::expireCalls);
    } else {
      expireCalls();
    }
  }

  private void expireCalls() {
    timer = null;
    long nowNanos = loop.getMonotonicNanos();
    for (Call<?> call : List.copyOf(calls.values())) {
      if (!calls.containsKey(call.callId)) {
        continue;
      }
      if (call.deadlineNanos > nowNanos || tryExtendDeadline(call, nowNanos)) {
        scheduleTimeout(call.deadlineNanos);
        continue;
      }
      removeCall(call);
      Code code = open ? Code.TIMEOUT : Code.UNREACHABLE;
      if (call.responseCountAtSend == responseCount
          && (call.extension != null || call.keepAliveCountAtSend == keepAliveCount)) {
        disconnect(new IOException("the peer is silent"));
      }
      call.completeExceptionally(new RpcException(code, describeCall(call) + " timed out"));
    }
  }

  private boolean tryExtendDeadline(Call<?> call, long nowNanos) {
    Extension extension = call.extension;
    if (extension == null
        || nowNanos >= extension.finalDeadlineNanos
        || (getReceivedFrameCount() == extension.frameCount
            && getPendingBytes() >= extension.pendingBytes)) {
      return false;
    }
    if (nowNanos != lastExtensionNanos) { // Calls that expire together share a keep-alive.
      lastExtensionNanos = nowNanos;
      requestKeepAlive();
    }
    extension.frameCount = getReceivedFrameCount();
    extension.pendingBytes = getPendingBytes();
    call.deadlineNanos = Math.min(nowNanos + extension.intervalNanos, extension.finalDeadlineNanos);
    return true;
  }

  private String describeCall(Call<?> call) {
    return call.method.name() + " to " + address;
  }

  private final class ResponseHandler implements Connection.Handler {
    @Override
    public void onOpen() {
      open = true;
    }

    @Override
    public void onFrame(ByteBuf frame) {
      partialResponseStartNanos = Long.MAX_VALUE;
      if (Connection.isKeepAlive(frame)) {
        keepAliveCount++;
        return;
      }
      responseCount++;
      isPeerIncompatible = false;
      try {
        int tag = Frames.readTag(frame);
        Call<?> call = calls.get(frame.readInt());
        if (call != null) {
          completeCall(call, tag, frame);
        }
      } catch (IOException | IndexOutOfBoundsException e) {
        disconnect(new IOException("malformed response: " + e.getMessage(), e));
      }
    }

    @Override
    public void onPartialFrame() {
      partialResponseStartNanos = Math.min(partialResponseStartNanos, loop.getMonotonicNanos());
      responseCount++;
    }

    private <R> void completeCall(Call<R> call, int tag, ByteBuf body) throws IOException {
      if (tag == Frames.OK) {
        R response = call.method.responseCodec().decode(body);
        removeCall(call);
        call.complete(response);
      } else {
        Code code = Code.fromId(tag);
        int retryAfterMillis = code == Code.OVERLOADED ? body.readUnsignedShort() : 0;
        RpcException failure = new RpcException(code, body.toString(UTF_8), null, retryAfterMillis);
        removeCall(call);
        call.completeExceptionally(failure);
      }
    }

    @Override
    public void onClose(IOException cause) {
      disconnect(cause);
    }
  }
}
