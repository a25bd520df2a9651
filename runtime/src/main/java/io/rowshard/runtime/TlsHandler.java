package io.rowshard.runtime;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Netty's TLS handler, whose engine a {@link DirectSocket} may use while the handler holds no
 * bytes. Confined to the channel's loop.
 */
final class TlsHandler extends SslHandler {
  private final SSLEngine engine;
  private @Nullable ChannelHandlerContext context;

  /** False only if this handler has no input, and no output that its input has caused. */
  private boolean mayHoldBytes = true;

  private boolean isReading;

  private TlsHandler(SSLEngine engine, Executor taskExecutor) {
    super(engine, taskExecutor);
    this.engine = engine;
  }

  /** Only the engine of {@code newHandler} accepts an incomplete record. */
  static TlsHandler create(
      SslContext sslContext, ByteBufAllocator allocator, Executor taskExecutor) {
    return new TlsHandler(sslContext.newHandler(allocator).engine(), taskExecutor);
  }

  /** The JDK's engine needs whole records and delegated tasks, which only Netty provides. */
  boolean supportsDirectUse() {
    return engine instanceof ReferenceCountedOpenSslEngine;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext newContext) throws Exception {
    context = newContext;
    super.handlerAdded(newContext);
  }

  @Override
  public void channelRead(ChannelHandlerContext readContext, Object message) throws Exception {
    mayHoldBytes = true;
    isReading = true;
    try {
      super.channelRead(readContext, message);
    } finally {
      isReading = false;
    }
  }

  /** Netty would read without bound while a {@link HandshakeScheduler} has paused the channel. */
  @Override
  public void channelReadComplete(ChannelHandlerContext readContext) throws Exception {
    if (readContext.channel().config().isAutoRead() || handshakeFuture().isDone()) {
      super.channelReadComplete(readContext);
    }
  }

  /** Returns whether a record that bypasses this handler keeps its position in the stream. */
  boolean isIdle() {
    if (mayHoldBytes && !isReading && actualReadableBytes() == 0) {
      ChannelOutboundBuffer output = requireNonNull(context).channel().unsafe().outboundBuffer();
      mayHoldBytes = output == null || output.totalPendingWriteBytes() > 0;
    }
    return !mayHoldBytes;
  }

  /**
   * Fills the empty {@code target} with the records of {@code plaintext}.
   *
   * @throws EOFException after the peer's close_notify alert, which also ends the engine's output
   */
  void encryptBytes(ByteBuf plaintext, ByteBuf target) throws IOException {
    if (engine.isInboundDone()) {
      throw new EOFException("the peer closed the connection");
    }
    ByteBuffer source =
        plaintext.internalNioBuffer(plaintext.readerIndex(), plaintext.readableBytes());
    ByteBuffer output = target.internalNioBuffer(0, target.capacity());
    while (source.hasRemaining()) {
      recordResult(engine.wrap(source, output), target);
    }
  }

  /**
   * Fills the empty {@code target} with the content of the records that {@code ciphertext}
   * completes. The engine keeps an incomplete record, and bytes after the peer's close are ignored.
   */
  void decryptBytes(ByteBuf ciphertext, ByteBuf target) throws SSLException {
    ByteBuffer source = ciphertext.internalNioBuffer(0, ciphertext.writerIndex());
    ByteBuffer output = target.internalNioBuffer(0, target.capacity());
    while (source.hasRemaining() && !engine.isInboundDone()) {
      SSLEngineResult result = engine.unwrap(source, output);
      if (result.getStatus() == Status.OK
          && result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
        // After the handshake, only the alert about an invalid record must be sent at once.
        throw new SSLException("the peer sent an invalid TLS record");
      }
      recordResult(result, target);
    }
  }

  private static void recordResult(SSLEngineResult result, ByteBuf target) throws SSLException {
    if (result.bytesConsumed() == 0 && result.bytesProduced() == 0) {
      throw new SSLException("the TLS engine made no progress, with status " + result.getStatus());
    }
    target.writerIndex(target.writerIndex() + result.bytesProduced());
  }

  /** Queues a copy of records that the socket has not accepted. */
  @SuppressWarnings("FutureReturnValueIgnored") // Failures arrive through exceptionCaught.
  void queueCiphertext(ByteBuf ciphertext) {
    ChannelHandlerContext own = requireNonNull(context);
    own.writeAndFlush(
        own.alloc().directBuffer(ciphertext.readableBytes()).writeBytes(ciphertext),
        own.voidPromise());
  }
}
