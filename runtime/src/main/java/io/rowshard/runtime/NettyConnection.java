package io.rowshard.runtime;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The production {@link Connection}, and the last handler of its channel's pipeline. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures arrive through exceptionCaught.
final class NettyConnection extends ChannelInboundHandlerAdapter
    implements Connection, FrameReader.Sink {

  private enum State {
    OPENING,
    OPEN,
    CLOSED
  }

  private final NettyEventLoop eventLoop;
  private final FrameReader reader;
  private final List<ByteBuf> queuedFrames = new ArrayList<>(0);
  private long queuedBytes;
  private boolean inputReceived;
  private boolean peerRejected;

  /** The channel sizes its buffers for a large input, so it reads the input after one. */
  private boolean wasInputLarge;

  private State state = State.OPENING;
  private PeerIdentity peerIdentity = PeerIdentity.UNAUTHENTICATED;
  private String peerHost = "";
  private @Nullable Channel channel;

  /** Null unless frames may bypass the channel's pipeline. */
  private @Nullable DirectSocket directSocket;

  private long requestedInputDelayNanos;

  /** What this connection contributes to the loop's {@link InputDelays}. */
  private long inputDelayNanos = NO_INPUT_EXPECTED;

  /** False only if the channel holds no frame. A relay's owner reads this from its own thread. */
  private volatile boolean mayHaveChannelWrites;

  /** Creates the handler of an accepted connection when it opens; null for an outbound one. */
  private final @Nullable Function<Connection, Handler> acceptor;

  /** Returns whether it has taken the channel. */
  private Predicate<Channel> channelRecipient = unused -> false;

  /** Null when no event may be delivered. */
  private @Nullable Handler handler;

  /** Creates an outbound connection. */
  NettyConnection(
      NettyEventLoop eventLoop,
      int maxFrameBytes,
      FrameReader.Budget budget,
      ByteBufAllocator allocator,
      Handler handler) {
    this.eventLoop = eventLoop;
    this.reader = new FrameReader(maxFrameBytes, budget, allocator, this);
    this.acceptor = null;
    this.handler = handler;
    updateInputDelay();
  }

  /** Creates an accepted connection. */
  NettyConnection(
      NettyEventLoop eventLoop,
      int maxFrameBytes,
      FrameReader.Budget budget,
      ByteBufAllocator allocator,
      Function<Connection, Handler> acceptor) {
    this.eventLoop = eventLoop;
    this.reader = new FrameReader(maxFrameBytes, budget, allocator, this);
    this.acceptor = acceptor;
    updateInputDelay();
  }

  void attachChannel(Channel newChannel) {
    channel = newChannel;
    newChannel.pipeline().addLast(this);
  }

  /** Lets {@link #close} offer the channel of an unopened connection, instead of closing it. */
  void setChannelRecipient(Predicate<Channel> recipient) {
    channelRecipient = recipient;
  }

  /** Closes a channel that never connected, so that another can be attached. */
  void detachChannel() {
    if (channel != null && state == State.OPENING) {
      channel.pipeline().remove(this);
      channel.close();
      channel = null;
    }
  }

  /** Netty otherwise refuses to add a handler to a second pipeline. */
  @Override
  public boolean isSharable() {
    return true;
  }

  /** Returns whether the peer has answered, and was not rejected. */
  boolean hasReachedPeer() {
    return inputReceived && !peerRejected;
  }

  boolean isClosed() {
    return state == State.CLOSED;
  }

  @Override
  public void send(ByteBuf frame) {
    switch (state) {
      case OPEN -> {
        if (!trySendDirectly(frame)) {
          mayHaveChannelWrites = true;
          requireNonNull(channel).writeAndFlush(frame, channel.voidPromise());
        }
      }
      case OPENING -> {
        queuedFrames.add(frame);
        queuedBytes += frame.readableBytes();
      }
      case CLOSED -> frame.release();
    }
  }

  /** Returns false if the caller still owns the frame, and must send its readable bytes. */
  private boolean trySendDirectly(ByteBuf frame) {
    DirectSocket socket = findDirectSocket();
    if (socket == null || getPendingBytes() > 0) {
      return false;
    }
    try {
      boolean isPending = !socket.sendBytes(frame);
      if (mayHaveChannelWrites != isPending) {
        mayHaveChannelWrites = isPending; // A write takes the cache line from the relay's owner.
      }
      if (frame.isReadable()) {
        return false;
      }
    } catch (IOException e) {
      fail(e);
    }
    frame.release();
    return true;
  }

  /**
   * A peer refuses a certificate after this end's handshake, and only the pipeline reports that.
   */
  private @Nullable DirectSocket findDirectSocket() {
    return directSocket != null && inputReceived && directSocket.isAvailable()
        ? directSocket
        : null;
  }

  @Override
  public void setMaxInputDelay(long delayNanos) {
    requestedInputDelayNanos = delayNanos;
    updateInputDelay();
  }

  private void updateInputDelay() {
    long delayNanos =
        switch (state) {
          case OPENING -> 0;
          case OPEN -> requestedInputDelayNanos;
          case CLOSED -> NO_INPUT_EXPECTED;
        };
    eventLoop.getIoLoop().getInputDelays().replaceDelay(inputDelayNanos, delayNanos);
    inputDelayNanos = delayNanos;
  }

  @Override
  public long getFrameProgressBytes() {
    ChannelOutboundBuffer buffer = findOutboundBuffer();
    return buffer == null ? 0 : buffer.currentProgress();
  }

  @Override
  public long getPendingBytes() {
    ChannelOutboundBuffer buffer = findOutboundBuffer();
    return queuedBytes + (buffer == null ? 0 : buffer.totalPendingWriteBytes());
  }

  private @Nullable ChannelOutboundBuffer findOutboundBuffer() {
    return mayHaveChannelWrites ? requireNonNull(channel).unsafe().outboundBuffer() : null;
  }

  @Override
  public String getPeerHost() {
    return peerHost;
  }

  @Override
  public @Nullable InetSocketAddress getPeerSocketAddress() {
    return channel != null && channel.remoteAddress() instanceof InetSocketAddress address
        ? address
        : null;
  }

  @Override
  public PeerIdentity getPeerIdentity() {
    return peerIdentity;
  }

  @Override
  public void close() {
    handler = null;
    if (state == State.OPENING && channel != null && channelRecipient.test(channel)) {
      channel = null;
    }
    releaseResources();
  }

  @Override
  public void rejectPeer() {
    peerRejected = true;
    close();
  }

  /** Closes the connection now, and tells the handler in a later task. */
  @Override
  public void fail(IOException cause) {
    if (state == State.CLOSED) {
      return;
    }
    if (acceptor != null && NetworkErrors.isCertificateFailure(cause)) {
      RefusalLog.logRefusal(requireNonNull(channel), cause);
    }
    releaseResources();
    eventLoop.execute(
        () -> {
          Handler lastHandler = handler;
          handler = null;
          if (lastHandler != null) {
            lastHandler.onClose(cause);
          }
        });
  }

  /** Idempotent, so that a second call finishes one that ran out of memory. */
  private void releaseResources() {
    state = State.CLOSED;
    updateInputDelay();
    reader.close();
    queuedFrames.forEach(ByteBuf::release);
    queuedFrames.clear();
    queuedBytes = 0;
    if (channel != null && channel.isRegistered()) {
      channel.close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (context.pipeline().get(SslHandler.class) != null) {
      return;
    }
    if (acceptor == null) {
      // A connect can complete within Network.connect, where the handler must not be called.
      eventLoop.execute(this::open);
    } else {
      open();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof SslHandshakeCompletionEvent handshake)) {
      return;
    }
    if (!handshake.isSuccess()) {
      // Deferred, because the TLS handler still has to flush the alert that tells the peer why.
      eventLoop.execute(() -> fail(NetworkErrors.convertHandshakeFailure(handshake.cause())));
      return;
    }
    try {
      SslHandler tls = context.pipeline().get(SslHandler.class);
      peerIdentity = TlsCredentials.getPeerIdentity(tls.engine().getSession());
    } catch (SSLException e) {
      fail(NetworkErrors.convertHandshakeFailure(e));
      return;
    }
    open();
  }

  private void open() {
    if (state != State.OPENING) {
      return;
    }
    state = State.OPEN;
    updateInputDelay();
    if (requireNonNull(channel).remoteAddress() instanceof InetSocketAddress address) {
      peerHost = address.getHostString();
    }
    Channel socket = requireNonNull(channel);
    try {
      directSocket = DirectSocket.create(socket, eventLoop.getIoLoop().getSocketBuffers());
      if (acceptor != null) {
        Handler accepted = acceptor.apply(this);
        handler = state == State.OPEN ? accepted : null;
        return;
      }
      List<ByteBuf> frames = List.copyOf(queuedFrames);
      queuedFrames.clear();
      queuedBytes = 0;
      // The handler receives onOpen before any byte can reach the peer.
      mayHaveChannelWrites = true;
      frames.forEach(frame -> socket.write(frame, socket.voidPromise()));
      requireNonNull(handler).onOpen();
      socket.flush();
    } catch (Throwable unexpected) {
      abort(unexpected);
    }
  }

  /**
   * Reads once from the kernel, and delivers the frames.
   *
   * @return false if the channel must read the socket, which may have more bytes or have ended
   */
  boolean tryReceiveDirectly() {
    DirectSocket socket = wasInputLarge || state != State.OPEN ? null : findDirectSocket();
    if (socket == null) {
      return false;
    }
    try {
      ByteBuf input = socket.receiveBytes();
      if (input == null) {
        return false;
      }
      recordInput(input);
      readFrames(input);
    } catch (Throwable failure) {
      handleFailure(failure);
    }
    return !wasInputLarge || state != State.OPEN || !requireNonNull(channel).config().isAutoRead();
  }

  private void readFrames(ByteBuf input) {
    reader.read(input);
    if (reader.hasPartialFrame()) {
      requireNonNull(handler).onPartialFrame();
    }
  }

  private void recordInput(ByteBuf input) {
    inputReceived = true;
    wasInputLarge = input.readableBytes() >= DirectSocket.MAX_TRANSFER_BYTES;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    recordInput(input);
    try {
      if (state == State.OPENING && context.pipeline().get(SslHandler.class) == null) {
        open(); // The peer sent a frame before the deferred opening ran.
      }
      if (state == State.OPEN) {
        readFrames(input);
      } else {
        fail(new IOException("data arrived before the peer was authenticated"));
      }
    } finally {
      input.release();
    }
  }

  @Override
  public void deliver(ByteBuf frame) {
    try {
      requireNonNull(handler).onFrame(frame);
    } catch (Throwable unexpected) {
      abort(unexpected);
    }
  }

  @Override
  public void setPaused(boolean isPaused) {
    if (state == State.OPEN) {
      requireNonNull(channel).config().setAutoRead(!isPaused);
    }
  }

  @Override
  public void onStillPaused() {
    if (state == State.OPEN) {
      requireNonNull(handler).onPartialFrame();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (state != State.CLOSED) {
      boolean mayRequireTls = !inputReceived && peerIdentity.equals(PeerIdentity.UNAUTHENTICATED);
      String hint =
          acceptor == null && mayRequireTls ? " without a response; it may require TLS" : "";
      eventLoop.execute(() -> fail(new EOFException("the peer closed the connection" + hint)));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    handleFailure(failure);
  }

  /** Must not throw: Netty would then deliver the last buffer again, after its release. */
  private void handleFailure(Throwable failure) {
    try {
      IOException expected = NetworkErrors.findIoFailure(failure);
      if (expected != null) {
        fail(expected);
      } else {
        abort(failure);
      }
    } catch (OutOfMemoryError e) {
      eventLoop.abort(e);
    }
  }

  private void abort(Throwable cause) {
    eventLoop.abort(cause);
    fail(new IOException("internal error: " + cause, cause));
  }
}
