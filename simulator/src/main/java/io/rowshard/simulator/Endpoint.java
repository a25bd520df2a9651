package io.rowshard.simulator;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rowshard.runtime.Connection;
import io.rowshard.runtime.Network;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.simulator.ProcessNetwork.Port;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import java.io.EOFException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One end of a connection. Packets arrive in the kernel, which acts while a process is paused. */
final class Endpoint implements Connection {
  private final SimulatedProcess process;
  private final SimulatedNetwork network;
  private @Nullable Port acceptingPort;
  private @Nullable Handler handler;
  private @Nullable Stream output;
  private @Nullable Endpoint peer;

  /** The frames sent before the connection opened; null afterwards. */
  private @Nullable List<ByteBuf> earlyFrames;

  private long undeliveredBytes;
  private int peerPort;
  private boolean isClosed;

  Endpoint(
      SimulatedProcess process,
      SimulatedNetwork network,
      @Nullable Port acceptingPort,
      @Nullable Handler handler) {
    this.process = process;
    this.network = network;
    this.acceptingPort = acceptingPort;
    this.handler = handler;
    this.earlyFrames = acceptingPort == null ? new ArrayList<>() : null;
    process.getProcessNetwork().addEndpoint(this);
  }

  @Override
  public void send(ByteBuf frame) {
    process.checkOnLoop();
    int frameBytes = frame.readableBytes();
    int declaredBytes = frame.getInt(frame.readerIndex());
    checkArgument(
        declaredBytes == frameBytes - LENGTH_BYTES,
        "the frame declares %s bytes and has %s",
        declaredBytes,
        frameBytes - LENGTH_BYTES);
    if (isClosed || !process.isAlive()) {
      frame.release();
      return;
    }
    PoisoningAllocator.excludeFromCount(frame);
    recordSend(frame);
    if (earlyFrames != null) {
      earlyFrames.add(frame);
    } else {
      transmit(frame);
    }
  }

  @Override
  public long getPendingBytes() {
    int acceptedBytes = earlyFrames == null ? network.getSocketBufferBytes() : 0;
    return isClosed ? 0 : Math.max(0, undeliveredBytes - acceptedBytes);
  }

  @Override
  public String getPeerHost() {
    return peer == null ? "" : network.getIpAddress(peer.process.getMachine());
  }

  @Override
  public InetSocketAddress getPeerSocketAddress() {
    return InetSocketAddress.createUnresolved(requireNonNull(output).target.getHost(), peerPort);
  }

  @Override
  public PeerIdentity getPeerIdentity() {
    return peer == null ? PeerIdentity.UNAUTHENTICATED : peer.process.getMachine().getIdentity();
  }

  @Override
  public void close() {
    process.checkOnLoop();
    if (isClosed) {
      return;
    }
    isClosed = true;
    // The peer may refer to this end for long after its process has ended.
    handler = null;
    acceptingPort = null;
    process.getProcessNetwork().removeEndpoint(this);
    if (earlyFrames != null) {
      earlyFrames.forEach(ByteBuf::release);
      earlyFrames = null;
    }
    if (output != null && process.getMachine().isPowered()) {
      output.add(null, this::deliverEndOfStream);
    }
  }

  boolean isAcceptedBy(Port port) {
    return port.equals(acceptingPort);
  }

  void connect(SimulatedMachine target, int portNumber) {
    peerPort = portNumber;
    output = new Stream(network, process.getMachine(), target);
    output.add(null, () -> deliverConnectRequest(target, portNumber));
  }

  /** Closes the connection and tells the handler. Must be called on the process's loop. */
  void fail(IOException cause) {
    Handler current = handler;
    close();
    if (current != null) {
      current.onClose(cause);
    }
  }

  /** Closes the connection because its listener closed. */
  void disconnect() {
    process.execute(() -> fail(new SocketException("the listener was closed")));
  }

  /** Closes the connection of a process that has ended. */
  void abandon() {
    if (output != null) {
      output.dropRandomSuffix();
    }
    close();
  }

  /** Drops the frames in flight and closes both ends with an error. */
  void reset() {
    resetThisEnd();
    if (peer != null) {
      peer.resetThisEnd();
    }
  }

  private void resetThisEnd() {
    if (output != null) {
      output.discardRest();
    }
    process.execute(() -> fail(new SocketException("connection reset")));
  }

  private void deliverConnectRequest(SimulatedMachine target, int portNumber) {
    if (target.isDroppingConnectRequests()) {
      return;
    }
    Stream input = requireNonNull(output).createReverseStream();
    SimulatedProcess acceptor = target.findProcess();
    Port port = acceptor == null ? null : acceptor.getProcessNetwork().findPort(portNumber);
    if (acceptor == null || port == null) {
      String message = "connection refused: " + target.getAddress(portNumber);
      input.add(null, () -> runOnLoop(() -> fail(new ConnectException(message))));
      return;
    }
    Endpoint accepted = new Endpoint(acceptor, network, port, null);
    accepted.output = input;
    accepted.peer = this;
    peer = accepted;
    input.add(null, () -> runOnLoop(this::open));
    accepted.runOnLoop(() -> accepted.accept(port));
  }

  private void accept(Port port) {
    Handler acceptedHandler = port.acceptor().apply(this);
    if (!isClosed) {
      handler = acceptedHandler;
    }
  }

  private void open() {
    List<ByteBuf> frames = earlyFrames;
    if (frames != null) {
      earlyFrames = null;
      frames.forEach(this::transmit);
      requireNonNull(handler).onOpen();
    }
  }

  private void transmit(ByteBuf frame) {
    requireNonNull(output).add(process.getNowNanos(), frame, () -> deliverFrame(frame));
  }

  /** Answers as the relay's thread does, however busy the loop is. */
  private void answerKeepAlive(byte[] content) {
    recordReceipt(content);
    if (!isClosed && getPendingBytes() == 0) {
      ByteBuf frame = Unpooled.buffer().writeInt(content.length).writeBytes(content);
      recordSend(frame);
      requireNonNull(output).add(frame, () -> deliverFrame(frame));
    }
  }

  private void recordSend(ByteBuf frame) {
    undeliveredBytes += frame.readableBytes();
    process.getMachine().getTraffic().recordSent(frame.readableBytes());
  }

  private void recordReceipt(byte[] content) {
    requireNonNull(peer).undeliveredBytes -= content.length + LENGTH_BYTES;
    process.getMachine().getTraffic().recordReceived(content.length + LENGTH_BYTES);
  }

  /** Copies as late as possible, to expose a sender that modifies a buffer after sending it. */
  private void deliverFrame(ByteBuf frame) {
    Stream stream = requireNonNull(output);
    Endpoint receiver = requireNonNull(peer);
    if (receiver.isClosed) {
      frame.release();
      stream.createReverseStream().add(null, this::resetThisEnd);
      return;
    }
    byte[] content =
        ByteBufUtil.getBytes(
            frame, frame.readerIndex() + LENGTH_BYTES, frame.readableBytes() - LENGTH_BYTES);
    Verdict verdict = network.inspectFrame(stream.source, stream.target, content);
    if (verdict != Verdict.HOLD) {
      frame.release();
    }
    switch (verdict) {
      case HOLD -> stream.hold(frame, () -> deliverFrame(frame));
      case DELIVER -> receiver.dispatchFrame(content);
      case FLIP_BIT -> {
        content[content.length / 2] ^= 1;
        receiver.dispatchFrame(content);
      }
      case DISCARD_REST -> stream.discardRest();
      case RESET -> reset();
    }
  }

  private void deliverEndOfStream() {
    Endpoint receiver = peer;
    if (receiver != null) {
      receiver.runOnLoop(() -> receiver.fail(new EOFException("the peer closed the connection")));
    }
  }

  private void dispatchFrame(byte[] content) {
    if (acceptingPort != null
        && acceptingPort.hasRelay()
        && Connection.isKeepAlive(Unpooled.wrappedBuffer(content))) {
      process.runOffLoop(() -> answerKeepAlive(content));
    } else {
      runOnLoop(() -> receive(content));
    }
  }

  private void receive(byte[] content) {
    recordReceipt(content);
    process.chargeReceivedFrame(content.length);
    int maxBytes = acceptingPort == null ? Network.MAX_FRAME_BYTES : acceptingPort.maxFrameBytes();
    if (content.length > maxBytes) {
      fail(new IOException("frame of " + content.length + " bytes exceeds " + maxBytes));
    } else if (handler != null) {
      passFrame(handler, content);
    }
  }

  /** Overwrites {@code content} afterwards, to expose a handler that keeps the buffer. */
  static void passFrame(Handler handler, byte[] content) {
    ByteBuf frame = Unpooled.wrappedBuffer(content);
    handler.onFrame(frame);
    frame.release();
    Arrays.fill(content, PoisoningAllocator.POISON);
  }

  private void runOnLoop(Runnable task) {
    process.dispatch(new Event(network.simulation.getNowNanos(), 0, process, task));
  }
}
