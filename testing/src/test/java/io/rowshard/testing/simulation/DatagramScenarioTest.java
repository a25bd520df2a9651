package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rowshard.runtime.Connection;
import io.rowshard.runtime.DatagramClient;
import io.rowshard.runtime.DatagramServer.Counts;
import io.rowshard.runtime.Network;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.simulator.DatagramFaults;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import io.rowshard.testing.history.Choices;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A connection delivers each frame once and in order, whatever happens to its datagrams. */
@ForEachSeed
class DatagramScenarioTest {
  private static final int PORT = 7400;
  private static final Duration DEFERRAL = Duration.ofMillis(30);
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(400);

  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final Choices choices;
  private final SimulatedMachine clientMachine;
  private final SimulatedProcess serverProcess;
  private final Network.Listener listener;
  private final End client = new End();
  private final End server = new End();
  private IntSupplier responseBytes = () -> 40;
  private Duration responseDelay = Duration.ofMillis(1);

  DatagramScenarioTest(long seed) throws IOException {
    simulation = new Simulation(seed);
    network = simulation.getNetwork();
    choices = new Choices(simulation.getRandom());
    network.enableDatagrams(DatagramFaults.NONE);
    SimulatedMachine serverMachine = simulation.addMachine("server");
    if (seed % 2 == 0) {
      serverMachine.setIdentity(new PeerIdentity(PeerIdentity.Role.NODE, "encrypting"));
    }
    serverProcess = serverMachine.startProcess();
    listener =
        serverProcess
            .getNetwork()
            .listenForClients(
                serverMachine.getAddress(PORT),
                1 << 20,
                frame -> DEFERRAL.toNanos(),
                connection -> {
                  server.connection = connection;
                  return server;
                });
    clientMachine = simulation.addMachine("client");
    client.connection =
        clientMachine.startProcess().getNetwork().connect(serverMachine.getAddress(PORT), client);
  }

  @Test
  void framesArriveOnceAndInOrderUnderAllFaults() {
    responseBytes = () -> choices.chooseInt(2, choices.isChosen(0.9) ? 40 : 3_000);
    for (int round = 0; round < 400; round++) {
      // Each round starts with a path that the client trusts again.
      network.enableDatagrams(DatagramFaults.NONE);
      network.heal();
      clientMachine.setPacketLossProbability(0);
      responseDelay = Duration.ofMillis(1);
      simulation.runFor(Duration.ofMinutes(5));
      sendRequests(3, 100);
      network.enableDatagrams(new DatagramFaults(0.15, 0.4, 0.3, Duration.ofSeconds(20)));
      network.setLinkDelay(serverProcess.getMachine(), clientMachine, chooseDelay());
      network.setLinkDelay(clientMachine, serverProcess.getMachine(), chooseDelay());
      // Datagrams overtake a frame that the stream retransmits.
      clientMachine.setPacketLossProbability(0.15);
      for (int step = 0; step < 6; step++) {
        responseDelay = chooseDelay();
        sendRandomFrame();
        simulation.runFor(choices.chooseDuration(1, 400));
      }
      simulation.runFor(Duration.ofSeconds(10));
      assertAllFramesArrived();
    }
    assertThat(listener.getDatagramCounts().requestCount()).isGreaterThan(400);
    assertThat(listener.getDatagramCounts().lostRequestCount()).isGreaterThan(40);
  }

  private Duration chooseDelay() {
    return choices.isChosen(0.8) ? Duration.ofMillis(1) : choices.chooseDuration(1, 300);
  }

  private void sendRandomFrame() {
    switch (choices.chooseCount(0, 9)) {
      case 0 -> client.connection.send(client.createFrame(choices.chooseInt(2, 3_000)));
      case 1 -> client.connection.sendKeepAlive();
      case 2 -> server.connection.send(server.createFrame(responseBytes.getAsInt()));
      default ->
          client.connection.sendDeferrable(client.createFrame(choices.chooseInt(50, 20_000)));
    }
  }

  @Test
  void lateResponseDoesNotAcknowledgeALaterRequest() {
    sendRequests(3, 100);
    // The first request's response arrives after that request was repeated, and the second is sent.
    network.setLinkDelay(serverProcess.getMachine(), clientMachine, Duration.ofMillis(60));
    client.connection.sendDeferrable(client.createFrame(100));
    simulation.runFor(Duration.ofMillis(40));
    client.connection.send(client.createFrame(100));
    server.isResponding = false;
    network.enableDatagrams(DatagramFaults.BLOCKED);
    client.connection.sendDeferrable(client.createFrame(100));
    simulation.runFor(Duration.ofSeconds(1));

    assertAllFramesArrived();
  }

  @Test
  void requestsOfUpToTenFragmentsNeedNoStream() {
    sendRequests(2, 100);
    network.setFrameFilter((source, target, content) -> SimulatedNetwork.Verdict.DISCARD_REST);

    for (int contentBytes : new int[] {40, 1_356, 1_357, 1_372, 1_373, 13_776}) {
      sendRequests(1, contentBytes);
    }

    assertThat(listener.getDatagramCounts()).isEqualTo(new Counts(6, 0, 0));
  }

  @Test
  void pathWithoutDatagramsDelaysNoRequest() {
    network.enableDatagrams(DatagramFaults.BLOCKED);

    for (int i = 0; i < 100; i++) {
      assertRoundTripWithin(DEFERRAL.plusMillis(5));
    }

    assertThat(listener.getDatagramCounts()).isEqualTo(Counts.ZERO);
  }

  @Test
  void pathThatStartsToDropDatagramsDelaysOneRequestAndIsUsedAgainLater() {
    sendRequests(5, 100);
    network.enableDatagrams(DatagramFaults.BLOCKED);

    assertRoundTripWithin(Duration.ofNanos(DatagramClient.RESPONSE_TIMEOUT_NANOS).plusMillis(55));
    for (int i = 0; i < 100; i++) {
      assertRoundTripWithin(DEFERRAL.plusMillis(5));
    }
    assertThat(listener.getDatagramCounts()).isEqualTo(new Counts(3, 1, 1));

    network.enableDatagrams(DatagramFaults.NONE);
    simulation.runFor(Duration.ofMinutes(5));
    sendRequests(5, 100);
    assertThat(listener.getDatagramCounts()).isEqualTo(new Counts(7, 1, 1));
  }

  @Test
  void isolatedLateResponseMovesNoLaterRequestToTheStream() {
    sendRequests(3, 100);
    responseDelay = Duration.ofMillis(200);
    sendRequests(1, 100);
    responseDelay = Duration.ofMillis(1);

    sendRequests(5, 100);

    assertThat(listener.getDatagramCounts()).isEqualTo(new Counts(7, 0, 1));
  }

  @Test
  void slowServerReceivesFewRequestsTwice() {
    responseDelay = Duration.ofMillis(300);

    sendRequests(1_000, 100);

    assertThat(listener.getDatagramCounts().repeatedRequestCount()).isBetween(1L, 10L);
  }

  @Test
  void slowServerKeepsReceivingDatagrams() {
    responseDelay = Duration.ofMillis(250);

    sendRequests(100, 100);

    assertThat(listener.getDatagramCounts().requestCount()).isGreaterThan(90);
  }

  @Test
  @ExpectedToFail(
      value = "A client cannot tell a reply that takes 300 ms from a lost datagram",
      withExceptions = MultipleFailuresError.class)
  void serverAsSlowAsTheLongestTimeoutKeepsReceivingDatagrams() {
    responseDelay = Duration.ofMillis(300);

    sendRequests(100, 100);

    long requestCount = listener.getDatagramCounts().requestCount();
    assertSoftly(softly -> softly.assertThat(requestCount).isGreaterThan(90));
  }

  @Test
  void datagramsResumeAFewRequestsAfterAnOverload() {
    sendRequests(10, 100);
    responseDelay = Duration.ofSeconds(1);
    for (int i = 0; i < 15; i++) {
      client.connection.sendDeferrable(client.createFrame(100));
      simulation.runFor(Duration.ofMillis(1_200));
    }
    responseDelay = Duration.ofMillis(1);
    sendRequests(4, 100);
    long startCount = listener.getDatagramCounts().requestCount();

    sendRequests(5, 100);

    assertThat(listener.getDatagramCounts().requestCount() - startCount).isEqualTo(5);
  }

  @Test
  void timeoutReturnsToItsMinimumOnceTheServerIsFast() {
    responseDelay = Duration.ofMillis(300);
    sendRequests(10, 100);
    responseDelay = Duration.ofMillis(1);
    sendRequests(6, 100);
    network.enableDatagrams(DatagramFaults.BLOCKED);

    assertRoundTripWithin(Duration.ofNanos(DatagramClient.RESPONSE_TIMEOUT_NANOS).plusMillis(55));
    assertThat(listener.getDatagramCounts().lostRequestCount()).isOne();
  }

  @Test
  void lostDatagramDoesNotLengthenTheNextTimeout() {
    for (int i = 0; i < 3; i++) {
      network.enableDatagrams(DatagramFaults.NONE);
      simulation.runFor(Duration.ofMinutes(5));
      sendRequests(3, 100);
      network.enableDatagrams(DatagramFaults.BLOCKED);
      assertRoundTripWithin(Duration.ofNanos(DatagramClient.RESPONSE_TIMEOUT_NANOS).plusMillis(55));
    }

    assertThat(listener.getDatagramCounts().lostRequestCount()).isEqualTo(3);
  }

  @Test
  void responseThatExceedsItsRequestUsesTheStream() {
    sendRequests(3, 100);
    responseBytes = () -> 101;
    network.setFrameFilter((source, target, content) -> SimulatedNetwork.Verdict.HOLD);

    client.connection.sendDeferrable(client.createFrame(100));
    simulation.runFor(REQUEST_INTERVAL);

    assertThat(server.expectedFrames).isEmpty();
    assertThat(client.expectedFrames).hasSize(1);
  }

  private void sendRequests(int requestCount, int contentBytes) {
    for (int i = 0; i < requestCount; i++) {
      client.connection.sendDeferrable(client.createFrame(contentBytes));
      simulation.runFor(REQUEST_INTERVAL);
      assertAllFramesArrived();
    }
  }

  private void assertRoundTripWithin(Duration timeout) {
    client.connection.sendDeferrable(client.createFrame(100));
    simulation.runFor(timeout);
    assertAllFramesArrived();
    simulation.runFor(REQUEST_INTERVAL);
  }

  private void assertAllFramesArrived() {
    assertThat(server.expectedFrames.size() + client.expectedFrames.size())
        .as("the frames that are missing from the sequence")
        .isZero();
  }

  /** Checks each frame against what the other end has sent. The server answers each. */
  private final class End implements Connection.Handler {
    final Queue<byte[]> expectedFrames = new ArrayDeque<>();
    Connection connection;
    boolean isResponding = true;

    ByteBuf createFrame(int contentBytes) {
      byte[] content = new byte[contentBytes];
      choices.random().nextBytes(content);
      (this == client ? server : client).expectedFrames.add(content);
      return Unpooled.buffer().writeInt(contentBytes).writeBytes(content);
    }

    @Override
    public void onFrame(ByteBuf frame) {
      if (Connection.isKeepAlive(frame)) {
        return;
      }
      if (!Arrays.equals(ByteBufUtil.getBytes(frame), expectedFrames.poll())) {
        simulation.fail("a frame is out of sequence", null);
      }
      if (this == server && isResponding) {
        serverProcess.schedule(
            responseDelay.toNanos(), () -> connection.send(createFrame(responseBytes.getAsInt())));
      }
    }

    @Override
    public void onClose(IOException cause) {
      simulation.fail("the connection closed: " + cause, cause);
    }
  }
}
