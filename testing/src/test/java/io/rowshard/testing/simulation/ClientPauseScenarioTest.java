package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.Mutation;
import io.rowshard.client.Row;
import io.rowshard.client.RowPage;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.CallbackDispatcher;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.runtime.EventLoop;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.testing.history.AsyncStore;
import io.rowshard.testing.history.CheckReport;
import io.rowshard.testing.history.HistoryRecorder;
import io.rowshard.testing.history.Workload;
import io.rowshard.testing.history.WorkloadClient;
import io.rowshard.testing.history.WorkloadConfig;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Pauses a client within a step of its event loop. The simulator pauses a process only between
 * steps, so the first clock reads after a pause return the time at which it began.
 */
@ForEachSeed
final class ClientPauseScenarioTest {
  private static final String TABLE = "history";
  private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PAUSE_DURATION = Duration.ofSeconds(8);

  private final Scenario scenario;
  private final SimulatedMachine machine;
  private final SimulatedProcess process;
  private final Workload workload;
  private final HistoryRecorder recorder;
  private long pauseStartNanos;
  private int staleReadCount;

  ClientPauseScenarioTest(long seed) {
    scenario = new Scenario(seed);
    machine = scenario.simulation.addMachine("paused-client");
    process = machine.startProcess();
    workload = new Workload(new WorkloadConfig(List.of(TABLE), 20, 64), seed);
    recorder = new HistoryRecorder(scenario.simulation::getNowNanos);
  }

  /** The pause exceeds every delivery timeout that a {@link SimulatedClient} chooses. */
  @Test
  void clientThatIsReopenedWhilePausedHasNoLateOutcome() {
    Duration duration = Duration.ofSeconds(40);
    scenario.simulation.await(scenario.getAdmin().createTable(TABLE, List.of()));
    SimulatedClient client =
        new SimulatedClient(
            scenario.cluster, "reader", SimulatedClient.Role.READER, workload, List.of(), recorder);
    Runnable resumption = client.pause(duration);
    client.reopen();

    CompletableFuture<Boolean> reads = client.issueRequests(10);
    scenario.simulation.runFor(duration);
    assertThat(reads).isNotDone();
    resumption.run();
    scenario.simulation.await(reads);

    assertThat(recorder.checkHistory().violations()).isEmpty();
  }

  @Test
  void pauseBetweenClockReadsExtendsNoDeadline() {
    scenario.simulation.await(scenario.getAdmin().createTable(TABLE, List.of()));
    ClientCore core = createPausableClient();
    WorkloadClient writer = createWorkloadClient(core);
    WorkloadClient reader = createWorkloadClient(scenario.observer);
    // A step that began before the pause cannot see a reply that was sent after it.
    scenario.network.setFrameFilter(
        (source, target, content) -> {
          if (target == machine) {
            staleReadCount = 0;
          }
          return Verdict.DELIVER;
        });

    for (int readCount = 0; readCount < 30; readCount++) {
      scenario.simulation.await(core.get(TABLE, KEY));
      process.pause();
      pauseStartNanos = process.getMonotonicNanos();
      writer.recordPause(PAUSE_DURATION);
      CompletableFuture<?> request = writer.issueRequest();
      scenario.simulation.runFor(PAUSE_DURATION);
      assertThat(scenario.simulation.await(reader.readAllRows())).isTrue();

      staleReadCount = readCount;
      process.resume();
      scenario.simulation.await(request);
      scenario.simulation.runFor(Duration.ofMillis(500));
      staleReadCount = 0;
      assertThat(scenario.simulation.await(reader.readAllRows())).isTrue();
    }

    CheckReport report = recorder.checkHistory();
    report.assertValid();
    assertThat(core.getMetrics().getSentRowCount()).as("rows sent after a pause").isPositive();
  }

  private ClientCore createPausableClient() {
    EventLoop loop =
        Reflection.newProxy(
            EventLoop.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("getMonotonicNanos") && staleReadCount > 0) {
                staleReadCount--;
                return pauseStartNanos;
              }
              return method.invoke(process, arguments);
            });
    ClientConfig config =
        ClientConfig.builder()
            .bootstrapServers(SimulatedCluster.getClientAddress(scenario.getOwner()))
            .deliveryTimeout(DELIVERY_TIMEOUT)
            .linger(Duration.ZERO)
            .build();
    return new ClientCore(
        config,
        ClientTuning.defaults(),
        loop,
        process.getNetwork(),
        new CallbackDispatcher(process, process));
  }

  private WorkloadClient createWorkloadClient(ClientCore core) {
    return new WorkloadClient(
        new CoreStore(core), workload, recorder, DELIVERY_TIMEOUT, Duration.ofMillis(100));
  }

  private record CoreStore(ClientCore core) implements AsyncStore {
    @Override
    public CompletableFuture<WriteResult> write(Mutation mutation) {
      return core.write(mutation);
    }

    @Override
    public CompletableFuture<Optional<Row>> get(String table, byte[] rowKey) {
      return core.get(table, rowKey);
    }

    @Override
    public CompletableFuture<RowPage> scanPage(
        String table, byte[] startKey, byte[] endKey, int rowLimit) {
      return core.scanPage(table, startKey, endKey, rowLimit);
    }

    @Override
    public CompletableFuture<WriteStatus> resolve(WriteException failure) {
      return core.resolve(failure);
    }
  }
}
