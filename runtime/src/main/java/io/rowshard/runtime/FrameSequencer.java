package io.rowshard.runtime;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection whose frames travel on a TCP stream or in datagrams, and are delivered
 * once and in order either way.
 *
 * <p>Both ends count all frames except keep-alives and control frames. A datagram has a
 * <em>message</em>, {@code content receivedCount:u64}, and its frame's sequence number. It is
 * delivered only if that frame is the next one, so nothing waits in the receiver. The sender keeps
 * the message until the peer's count acknowledges it, and repeats it on the stream before any later
 * frame. A frame on the stream therefore needs no number: all earlier ones have arrived.
 *
 * <p>A control frame is {@code 0x01FE 0xFFFFFFFF type:u8 body}. To a peer without datagrams, that
 * is a call of an unknown method.
 */
abstract class FrameSequencer implements Connection, Connection.Handler {
  static final int TRAILER_BYTES = Long.BYTES;

  /** From a client, without a body. It precedes a deferrable frame. */
  static final int OPEN = 1;

  /** The response to {@link #OPEN}: {@code connectionId:u64 key}. */
  static final int GRANT = 2;

  /** A frame that was sent as a datagram: {@code sequence:u64 content}. */
  static final int REPEAT = 3;

  private static final short CONTROL_TAG = 0x01FE;
  private static final int CONTROL_CALL_ID = -1;
  private static final int CONTROL_HEADER_BYTES = 7;

  final ByteBufAllocator allocator;
  private @Nullable Connection stream;

  /** Null before the connection is attached, and after it is closed. */
  private @Nullable Handler handler;

  private long sentCount;
  private long receivedCount;

  /** The message of the last frame, unless the peer is sure to receive that frame. */
  private byte @Nullable [] unacknowledgedMessage;

  /** False only if the stream has no pending bytes, so that a datagram need not touch it. */
  private boolean mayHavePendingBytes;

  private boolean isClosed;

  FrameSequencer(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  /** Returns false if the frame is not valid at this end. */
  abstract boolean handleControlFrame(int type, ByteBuf body);

  /** Frees what the subclass holds. It may be called more than once. */
  abstract void releaseResources();

  final void setStream(Connection stream) {
    this.stream = stream;
  }

  final void setHandler(Handler handler) {
    this.handler = isClosed ? null : handler;
  }

  final Connection getStream() {
    return requireNonNull(stream);
  }

  final boolean isClosed() {
    return isClosed;
  }

  final long getLastSentSequence() {
    return sentCount - 1;
  }

  final boolean hasUnacknowledgedMessage() {
    return unacknowledgedMessage != null;
  }

  static int getMessageBytes(ByteBuf frame) {
    return frame.readableBytes() - LENGTH_BYTES + TRAILER_BYTES;
  }

  /** Counts and releases {@code frame}, and returns the message that the caller must send. */
  final byte[] createMessage(ByteBuf frame) {
    try {
      byte[] message = new byte[getMessageBytes(frame)];
      int contentBytes = message.length - TRAILER_BYTES;
      frame.getBytes(frame.readerIndex() + LENGTH_BYTES, message, 0, contentBytes);
      ByteBuffer.wrap(message).putLong(contentBytes, receivedCount);
      unacknowledgedMessage = message;
      sentCount++;
      return message;
    } finally {
      frame.release();
    }
  }

  /** Sends the unacknowledged message on the stream, if there is one. */
  void repeatMessage() {
    byte[] message = unacknowledgedMessage;
    if (message != null) {
      int contentBytes = message.length - TRAILER_BYTES;
      ByteBuf frame = startControlFrame(REPEAT, Long.BYTES + contentBytes);
      unacknowledgedMessage = null;
      sendOnStream(frame.writeLong(getLastSentSequence()).writeBytes(message, 0, contentBytes));
    }
  }

  final ByteBuf startControlFrame(int type, int bodyBytes) {
    return allocator
        .ioBuffer(LENGTH_BYTES + CONTROL_HEADER_BYTES + bodyBytes)
        .writeInt(CONTROL_HEADER_BYTES + bodyBytes)
        .writeShort(CONTROL_TAG)
        .writeInt(CONTROL_CALL_ID)
        .writeByte(type);
  }

  final boolean isNextFrame(long sequence) {
    return sequence == receivedCount && !isClosed;
  }

  /** Removes the trailer of {@code message}, and returns its count of received frames. */
  static long removeTrailer(ByteBuf message) {
    int contentEnd = message.writerIndex() - TRAILER_BYTES;
    return message.writerIndex(contentEnd).getLong(contentEnd);
  }

  /** Applies the acknowledgement of a message that {@link #isNextFrame}. */
  final void applyAcknowledgement(long peerReceivedCount) {
    if (peerReceivedCount == sentCount) {
      unacknowledgedMessage = null;
    }
  }

  /** Delivers the next frame. */
  void deliverFrame(ByteBuf content) {
    receivedCount++;
    requireNonNull(handler).onFrame(content);
  }

  /** Handles the body of a {@link #REPEAT}, and returns false if it is not valid. */
  final boolean receiveRepeat(ByteBuf body) {
    if (body.readableBytes() < Long.BYTES) {
      return false;
    }
    long sequence = body.readLong();
    if (isNextFrame(sequence)) {
      deliverFrame(body);
    }
    return sequence < receivedCount;
  }

  @Override
  public void send(ByteBuf frame) {
    if (!isKeepAliveWithLength(frame)) {
      repeatMessage();
      sentCount++;
    }
    sendOnStream(frame);
  }

  final void sendOnStream(ByteBuf frame) {
    mayHavePendingBytes = true;
    getStream().send(frame);
  }

  static boolean isKeepAliveWithLength(ByteBuf frame) {
    return frame.readableBytes() == LENGTH_BYTES + 1
        && frame.getByte(frame.readerIndex() + LENGTH_BYTES) == KEEP_ALIVE_VERSION;
  }

  private static boolean isControlFrame(ByteBuf frame) {
    return frame.readableBytes() >= CONTROL_HEADER_BYTES
        && frame.getShort(frame.readerIndex()) == CONTROL_TAG
        && frame.getInt(frame.readerIndex() + Short.BYTES) == CONTROL_CALL_ID;
  }

  /** Returns a view of the frame that {@code frame} repeats, or otherwise {@code frame}. */
  static ByteBuf unwrapRepeat(ByteBuf frame) {
    int headerBytes = CONTROL_HEADER_BYTES + Long.BYTES;
    return frame.readableBytes() >= headerBytes
            && isControlFrame(frame)
            && frame.getByte(frame.readerIndex() + CONTROL_HEADER_BYTES - 1) == REPEAT
        ? frame.slice().skipBytes(headerBytes)
        : frame;
  }

  @Override
  public final void onFrame(ByteBuf frame) {
    if (Connection.isKeepAlive(frame)) {
      requireNonNull(handler).onFrame(frame);
    } else if (!isControlFrame(frame)) {
      deliverFrame(frame);
    } else {
      int type = frame.skipBytes(CONTROL_HEADER_BYTES - 1).readUnsignedByte();
      if (!handleControlFrame(type, frame)) {
        getStream().close();
        onClose(new IOException("the peer sent an invalid control frame with type=" + type));
      }
    }
  }

  @Override
  public final void onOpen() {
    requireNonNull(handler).onOpen();
  }

  @Override
  public final void onPartialFrame() {
    if (handler != null) {
      handler.onPartialFrame();
    }
  }

  @Override
  public final void onClose(IOException cause) {
    Handler lastHandler = handler;
    markClosed();
    if (lastHandler != null) {
      lastHandler.onClose(cause);
    }
  }

  @Override
  public final void close() {
    getStream().close();
    markClosed();
  }

  @Override
  public final void rejectPeer() {
    getStream().rejectPeer();
    markClosed();
  }

  private void markClosed() {
    isClosed = true;
    handler = null;
    unacknowledgedMessage = null;
    releaseResources();
  }

  @Override
  public final void setMaxInputDelay(long delayNanos) {
    getStream().setMaxInputDelay(delayNanos);
  }

  @Override
  public final long getPendingBytes() {
    long pendingBytes = mayHavePendingBytes ? getStream().getPendingBytes() : 0;
    mayHavePendingBytes = pendingBytes > 0;
    return pendingBytes;
  }

  @Override
  public final long getFrameProgressBytes() {
    return getStream().getFrameProgressBytes();
  }

  @Override
  public final PeerIdentity getPeerIdentity() {
    return getStream().getPeerIdentity();
  }

  @Override
  public final String getPeerHost() {
    return getStream().getPeerHost();
  }
}
