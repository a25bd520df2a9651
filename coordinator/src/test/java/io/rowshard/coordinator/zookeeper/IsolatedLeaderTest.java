package io.rowshard.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.ModelServer;
import io.rowshard.runtime.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinators reach each other, but the only server and the active one do not. */
class IsolatedLeaderTest {
  @TempDir Path directory;
  private final List<CoordinatorProcess> coordinators = new ArrayList<>();

  /** Supplies only the ports, the directories and the event loop. */
  private Ensemble ensemble;

  @BeforeEach
  void startCoordinators() throws Exception {
    ensemble = new Ensemble(directory);
    for (int index = 0; index < 3; index++) {
      coordinators.add(
          CoordinatorProcess.start(
              CoordinatorConfig.builder(index, ensemble.listMemberAddresses()).build(),
              ensemble.getDirectory(index),
              null,
              ensemble.runtime,
              new SimpleMeterRegistry()));
    }
    Ensemble.waitUntil(
        () ->
            coordinators.stream().allMatch(CoordinatorProcess::isReady)
                && coordinators.stream().anyMatch(CoordinatorProcess::isActive));
  }

  @AfterEach
  void stopCoordinators() {
    coordinators.forEach(CoordinatorProcess::close);
    ensemble.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbyThatTheServerReachesBecomesActive(boolean stopsOtherStandby) throws Exception {
    int leaderIndex =
        IntStream.range(0, 3)
            .filter(index -> coordinators.get(index).isActive())
            .findAny()
            .orElseThrow();
    // ZooKeeper ranks the lower index last.
    int standbyIndex = leaderIndex == 0 ? 1 : 0;
    if (stopsOtherStandby) {
      coordinators.get(3 - leaderIndex - standbyIndex).close();
    }

    AtomicBoolean hasMap = new AtomicBoolean();
    startServer(
        List.of(ensemble.listMemberAddresses().get(standbyIndex)),
        server -> server.mapListener = update -> hasMap.set(true));

    Ensemble.waitUntil(hasMap::get);
    assertThat(coordinators.get(standbyIndex).isActive()).isTrue();
  }

  /** To the leader, an unanswered call is the same as a connection that it cannot open. */
  @Test
  void leaderThatReceivesHeartbeatsButNoResponsesResigns() throws Exception {
    CoordinatorProcess leader =
        coordinators.stream().filter(CoordinatorProcess::isActive).findAny().orElseThrow();
    startServer(
        ensemble.listMemberAddresses(),
        server -> {
          server.callsStandbys = true; // As a real server does.
          server.answersClockReads = () -> !leader.isActive();
        });

    Ensemble.waitUntil(
        () -> coordinators.stream().anyMatch(other -> other != leader && other.isActive()));
  }

  private void startServer(List<Address> addresses, Consumer<ModelServer> setup)
      throws IOException {
    ensemble.runtime.call(
        () -> {
          ModelServer server =
              new ModelServer(
                  ensemble.runtime.getEventLoop(),
                  ensemble.runtime.createNetwork(),
                  ensemble.getServerAddress(0),
                  addresses);
          setup.accept(server);
          server.register();
          return server;
        });
  }
}
