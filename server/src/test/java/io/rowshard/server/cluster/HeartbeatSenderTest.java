package io.rowshard.server.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.CommitRequest;
import io.rowshard.protocol.proto.HeartbeatRequest;
import io.rowshard.protocol.proto.HeartbeatResponse;
import io.rowshard.protocol.proto.WatchRequest;
import io.rowshard.protocol.proto.WatchResponse;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.protocol.rpc.RpcServer;
import io.rowshard.runtime.Address;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two simulated processes stand for the server's two threads. Times are virtual. */
final class HeartbeatSenderTest {
  private static final HeartbeatRequest STATUS = HeartbeatRequest.newBuilder().setLogId(7).build();

  /** No punctual status is repeated in a cluster of this size. */
  private static final int LARGE_SERVER_COUNT = 1_000;

  private final Simulation simulation = new Simulation(1);
  private final FakeCoordinator first = new FakeCoordinator("first");
  private final FakeCoordinator second = new FakeCoordinator("second");
  private final SimulatedProcess serverLoop = simulation.addMachine("server").startProcess();
  private final SimulatedProcess senderLoop = simulation.addMachine("sender").startProcess();
  private final CoordinatorClient client =
      new CoordinatorClient(
          serverLoop, serverLoop.getNetwork(), List.of(first.address, second.address));
  private long metadataVersion;
  private int responseCount;
  private final HeartbeatSender sender =
      new HeartbeatSender(
          senderLoop,
          senderLoop.getNetwork(),
          serverLoop,
          client,
          new Address("server", 7400),
          () -> metadataVersion,
          MILLISECONDS.toNanos(250),
          (response, roundTripNanos) -> responseCount++);

  HeartbeatSenderTest() throws IOException {
    first.isActive = true;
  }

  @Test
  void punctualServerSendsEachStatusOnceToTheActiveCoordinator() {
    sendStatuses(8);

    assertThat(first.heartbeats).hasSize(8).containsOnly(STATUS);
    assertThat(second.refusalCount).isOne();
    assertThat(responseCount).isEqualTo(8);
  }

  @ParameterizedTest
  @CsvSource({"5, 3", "200, 3", "300, 2", "400, 1"})
  void smallerClusterRepeatsEachStatusWithoutItsReports(int serverCount, int expectedCount) {
    for (int index = 0; index < 8; index++) {
      sender.sendStatus(STATUS.toBuilder().addFailedRangeIds(3).build(), serverCount);
      simulation.runFor(Duration.ofMillis(250));
    }

    assertThat(first.heartbeats)
        .hasSize(8 * expectedCount)
        .allMatch(heartbeat -> heartbeat.getLogStallMillis() == 0);
    assertThat(first.listFailedRangeIds()).hasSize(8);
  }

  /** A standby counts the servers that have called it in the last 5 s. */
  @Test
  void serverThatReachesTheActiveCoordinatorKeepsCallingTheStandby() {
    for (int period = 0; period < 3; period++) {
      int refusalCount = second.refusalCount;

      sendStatuses(16);

      assertThat(second.refusalCount - refusalCount).isBetween(1, 2);
    }
    assertThat(responseCount).isEqualTo(48);
  }

  @Test
  void blockedLoopIsReportedAsAStallAndAfterTenSecondsAsSilence() {
    sender.sendStatus(STATUS.toBuilder().addFailedRangeIds(3).build(), LARGE_SERVER_COUNT);
    serverLoop.pause();
    simulation.runFor(Duration.ofMillis(100));
    metadataVersion = 5;
    simulation.runFor(Duration.ofMillis(1900));

    assertThat(first.heartbeats).hasSize(8);
    assertThat(first.heartbeats.get(7).getLogStallMillis()).isBetween(1700, 1750);
    assertThat(first.heartbeats.get(7).getHighestMetadataVersion()).isEqualTo(5);
    assertThat(first.listFailedRangeIds()).containsExactly(3L);

    simulation.runFor(Duration.ofSeconds(30));
    assertThat(first.heartbeats)
        .last()
        .extracting(HeartbeatRequest::getLogStallMillis)
        .satisfies(millis -> assertThat(millis).isBetween(9_700, 10_000));
  }

  @Test
  void joiningServerReportsNoStall() {
    sender.start(STATUS.getLogId(), /* isDiskFull= */ false);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(first.heartbeats).hasSize(18).containsOnly(STATUS);
  }

  @Test
  void successorOfASilentCoordinatorReceivesTheSecondHeartbeatAndThePendingCalls() {
    sendStatuses(2);
    first.process.pause();
    second.isActive = true;
    List<WatchResponse> responses = new ArrayList<>();
    client.callUntilAnswered(
        Methods.WATCH,
        WatchRequest::getDefaultInstance,
        SECONDS.toNanos(12),
        () -> true,
        responses::add);

    sendStatuses(2);

    assertThat(second.heartbeats).isNotEmpty();
    assertThat(responses).hasSize(1);
  }

  @Test
  void commitWaitsForABusyCoordinatorWithoutRepetitionUntilASuccessorIsActive() {
    sendStatuses(2);
    client.callWhileResponsive(
        Methods.COMMIT, CommitRequest::getDefaultInstance, () -> true, response -> {});

    sendStatuses(40);
    assertThat(List.of(first.commitCount, second.commitCount)).containsExactly(1, 0);

    first.isActive = false;
    second.isActive = true;
    sendStatuses(3);
    assertThat(second.commitCount).isOne();
  }

  @Test
  void reportsThatAreDueWhileTheCoordinatorIsLateReachIt() {
    sendStatuses(1);
    first.process.pause();
    sendStatuses(1);
    sender.sendStatus(STATUS.toBuilder().addFailedRangeIds(3).build(), LARGE_SERVER_COUNT);
    sendStatuses(1);
    first.process.resume();
    simulation.runFor(Duration.ofMillis(20));

    assertThat(first.listFailedRangeIds()).containsExactly(3L);
  }

  @Test
  void closedSenderSendsNothingAndDeliversNoResponse() {
    serverLoop.pause();
    sendStatuses(1);
    sender.close();
    serverLoop.resume();
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(first.heartbeats).hasSize(1);
    assertThat(responseCount).isZero();
  }

  private void sendStatuses(int count) {
    for (int index = 0; index < count; index++) {
      sender.sendStatus(STATUS, LARGE_SERVER_COUNT);
      simulation.runFor(Duration.ofMillis(250));
    }
  }

  private final class FakeCoordinator {
    final Address address;
    final SimulatedProcess process;
    final List<HeartbeatRequest> heartbeats = new ArrayList<>();
    boolean isActive;
    int refusalCount;
    int commitCount;

    FakeCoordinator(String host) throws IOException {
      address = new Address(host, 8900);
      process = simulation.addMachine(host).startProcess();
      RpcServer server = new RpcServer(process.getNetwork(), 1 << 20);
      server.register(
          Methods.HEARTBEAT,
          (request, responder) -> {
            if (isActive) {
              assertThat(request.hasSendNanos()).isTrue();
              assertThat(request.getClientAddress()).isEqualTo("server:7400");
              heartbeats.add(request.toBuilder().clearSendNanos().clearClientAddress().build());
              responder.respond(HeartbeatResponse.getDefaultInstance());
            } else {
              refusalCount++;
              responder.fail(Code.NOT_ACTIVE, "a standby");
            }
          });
      server.register(
          Methods.WATCH,
          (request, responder) -> responder.respond(WatchResponse.getDefaultInstance()));
      server.register(Methods.COMMIT, (request, responder) -> commitCount++);
      server.listen(address, 1 << 20);
    }

    List<Long> listFailedRangeIds() {
      return heartbeats.stream()
          .flatMap(heartbeat -> heartbeat.getFailedRangeIdsList().stream())
          .toList();
    }
  }
}
