package io.rowshard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.Connection;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class SimulatedNetworkTest {
  private static final class RecordingHandler implements Connection.Handler {
    final List<Integer> values = new ArrayList<>();
    ByteBuffer lastFrameView;
    IOException closeCause;

    @Override
    public void onFrame(ByteBuf frame) {
      lastFrameView = frame.nioBuffer();
      values.add(frame.readInt());
    }

    @Override
    public void onClose(IOException cause) {
      closeCause = cause;
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNetwork network = simulation.getNetwork();
  private final SimulatedProcess client = simulation.addMachine("client").startProcess();
  private final SimulatedProcess server = simulation.addMachine("server").startProcess();
  private final RecordingHandler clientHandler = new RecordingHandler();
  private final RecordingHandler serverHandler = new RecordingHandler();
  private Connection connection;

  @BeforeEach
  void connect() throws IOException {
    server.getNetwork().listen(server.getMachine().getAddress(1), 100, accepted -> serverHandler);
    connection = client.getNetwork().connect(server.getMachine().getAddress(1), clientHandler);
  }

  @Test
  void deliversInOrderThenPoisonsAndReleases() {
    for (int value = 0; value < 100; value++) {
      sendValue(value);
    }
    runOneSecond();
    assertThat(serverHandler.values).hasSize(100).isSorted();
    assertThat(serverHandler.lastFrameView.getInt()).isNotEqualTo(99);
    assertThat(client.getLiveBufferCount()).isZero();
    assertThat(server.getMachine().getTraffic().getReceivedBytes()).isEqualTo(800);
  }

  @Test
  void refusesConnectionToClosedPort() {
    RecordingHandler handler = new RecordingHandler();
    client.getNetwork().connect(server.getMachine().getAddress(2), handler);
    runOneSecond();
    assertThat(handler.closeCause).isInstanceOf(ConnectException.class);
  }

  @Test
  void deliversFrameOfAbandonedConnectionAfterHealing() {
    runOneSecond();
    network.block(client.getMachine(), server.getMachine());
    sendValue(1);
    connection.close();
    runOneSecond();
    assertThat(serverHandler.values).isEmpty();
    network.heal();
    runOneSecond();
    assertThat(serverHandler.values).containsExactly(1);
    assertThat(serverHandler.closeCause).isNotNull();
    assertThat(clientHandler.closeCause).isNull();
  }

  @Test
  void killClosesConnection() {
    runOneSecond();
    server.kill();
    runOneSecond();
    assertThat(clientHandler.closeCause).isNotNull().isNotInstanceOf(ConnectException.class);
  }

  @Test
  void powerLossIsSilentUntilRestart() {
    runOneSecond();
    server.getMachine().cutPower();
    sendValue(1);
    runOneSecond();
    assertThat(clientHandler.closeCause).isNull();
    server.getMachine().startProcess();
    runOneSecond();
    assertThat(clientHandler.closeCause).hasMessageContaining("reset");
  }

  @Test
  void pausedReceiverCausesPendingBytes() {
    network.setSocketBufferBytes(8);
    server.pause();
    sendValue(1);
    sendValue(2);
    runOneSecond();
    assertThat(connection.getPendingBytes()).isEqualTo(8);
    server.resume();
    runOneSecond();
    assertThat(serverHandler.values).containsExactly(1, 2);
    assertThat(connection.getPendingBytes()).isZero();
  }

  @Test
  void filterDiscardsRestOfStream() {
    network.setFrameFilter(
        (source, target, content) ->
            content.getInt(0) == 2 ? Verdict.DISCARD_REST : Verdict.DELIVER);
    List.of(1, 2, 3).forEach(this::sendValue);
    runOneSecond();
    assertThat(serverHandler.values).containsExactly(1);
    assertThat(clientHandler.closeCause).isNull();
  }

  @Test
  void filterHoldsRestOfStreamUntilRelease() {
    network.setFrameFilter(
        (source, target, content) -> content.getInt(0) == 2 ? Verdict.HOLD : Verdict.DELIVER);
    List.of(1, 2, 3).forEach(this::sendValue);
    runOneSecond();
    assertThat(serverHandler.values).containsExactly(1);
    network.setFrameFilter(null);
    network.releaseHeldFrames(client.getMachine());
    runOneSecond();
    assertThat(serverHandler.values).containsExactly(1, 2, 3);
  }

  @Test
  void resetClosesBothEnds() {
    runOneSecond();
    sendValue(1);
    network.resetConnections(server.getMachine());
    runOneSecond();
    assertThat(serverHandler.values).isEmpty();
    assertThat(serverHandler.closeCause).isNotNull();
    assertThat(clientHandler.closeCause).isNotNull();
  }

  @Test
  void clientPortHoldsDeferrableFramesUntilAnUrgentOneFollows() throws IOException {
    Address address = server.getMachine().getAddress(2);
    server
        .getNetwork()
        .listenForClients(
            address,
            100,
            frame -> frame.getInt(frame.readerIndex()) == 1 ? Duration.ofDays(1).toNanos() : 0,
            accepted -> serverHandler);
    connection = client.getNetwork().connect(address, clientHandler);
    sendValue(1);
    runOneSecond();
    assertThat(serverHandler.values).isEmpty();
    sendValue(2);
    runOneSecond();
    assertThat(serverHandler.values).containsExactly(1, 2);
  }

  private void sendValue(int value) {
    connection.send(client.getNetwork().getAllocator().buffer().writeInt(4).writeInt(value));
  }

  private void runOneSecond() {
    simulation.runFor(Duration.ofSeconds(1));
  }
}
