package io.rowshard.testing.simulation;

import io.rowshard.client.ClientConfig;
import io.rowshard.client.Mutation;
import io.rowshard.client.Row;
import io.rowshard.client.RowPage;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.testing.history.AsyncStore;
import io.rowshard.testing.history.Choices;
import io.rowshard.testing.history.HistoryRecorder;
import io.rowshard.testing.history.Workload;
import io.rowshard.testing.history.WorkloadClient;
import io.rowshard.testing.simulation.workload.TableWorkload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A machine that runs one client session at a time and issues requests in an open loop. */
final class SimulatedClient {
  /** How long after its delivery timeout a call's outcome may reach the caller. */
  private static final Duration OUTCOME_SLACK = Duration.ofMillis(100);

  private static final double RESOLVE_PROBABILITY = 0.05;
  private static final double TABLE_WRITE_PROBABILITY = 0.5;
  private static final double TABLE_READ_PROBABILITY = 0.4;

  /** What a client issues. */
  enum Role {
    /** Writes and reads. */
    WRITER,
    /** Puts, deletes and reads, so that none of its writes waits for a range's replay. */
    BLIND_WRITER,
    /** Only reads, so that no write of its own reveals that a server has lost its ranges. */
    READER
  }

  private record Session(SimulatedProcess process, ClientCore core, WorkloadClient client) {}

  private final SimulatedCluster cluster;
  private final SimulatedMachine machine;
  private final Role role;
  private final Workload workload;
  private final List<TableWorkload> tableWorkloads;
  private final HistoryRecorder recorder;
  private final Choices choices;

  /** The sessions of the current process. All but the last are closing or closed. */
  private final List<WorkloadClient> processClients = new ArrayList<>();

  private Session session;
  private long meanIntervalNanos;
  private long pauseEndNanos;
  private @Nullable Throwable lastFailure;

  /** Counts the failed calls, except the writes that a full cluster has refused. */
  private long failureCount;

  SimulatedClient(
      SimulatedCluster cluster,
      String host,
      Role role,
      Workload workload,
      List<TableWorkload> tableWorkloads,
      HistoryRecorder recorder) {
    this.cluster = cluster;
    this.machine = cluster.getSimulation().addMachine(host);
    this.role = role;
    this.workload = workload;
    this.tableWorkloads = tableWorkloads;
    this.recorder = recorder;
    this.choices = new Choices(cluster.getSimulation().getRandom());
    this.session = startSession(machine.startProcess());
  }

  SimulatedMachine getMachine() {
    return machine;
  }

  WorkloadClient getWorkloadClient() {
    return session.client;
  }

  Role getRole() {
    return role;
  }

  ClientCore getCore() {
    return session.core;
  }

  /** Returns the latest failure of a write, get or scan of the history's workload. */
  @Nullable Throwable findLastFailure() {
    return lastFailure;
  }

  void startLoad(double requestsPerSecond) {
    meanIntervalNanos = (long) (1e9 / requestsPerSecond);
    scheduleBurst(session);
  }

  void stopLoad() {
    meanIntervalNanos = 0;
  }

  /** Issues {@code count} requests at once, and returns whether all succeed. */
  CompletableFuture<Boolean> issueRequests(int count) {
    List<CompletableFuture<?>> requests = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      requests.add(
          switch (role) {
            case WRITER -> session.client.issueRequest();
            case BLIND_WRITER -> session.client.issueBlindRequest();
            case READER -> session.client.issueReadRequest();
          });
    }
    return CompletableFuture.allOf(requests.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> requests.stream().allMatch(each -> Boolean.TRUE.equals(each.join())));
  }

  /** As {@link #issueRequests}, but a write may be refused because the cluster is full. */
  CompletableFuture<Boolean> issueRequestsToFullCluster(int count) {
    long previousFailureCount = failureCount;
    return issueRequests(count).thenApply(unused -> failureCount == previousFailureCount);
  }

  /** Kills the process with its writes in flight, and starts a new session. */
  void restart() {
    session.client.recordCrash();
    session.process.kill();
    processClients.clear();
    pauseEndNanos = 0;
    session = startSession(machine.startProcess());
    scheduleBurst(session);
  }

  /** Closes the client, and starts a new session in the same process. */
  @SuppressWarnings("FutureReturnValueIgnored") // The pending writes count as unknown.
  void reopen() {
    session.client.recordCrash();
    session.core.closeWithoutReport(choices.chooseDuration(1, 1_000));
    session = startSession(session.process);
    scheduleBurst(session);
  }

  /** Pauses the process, and returns the action that resumes it. */
  Runnable pause(Duration maxDuration) {
    processClients.forEach(client -> client.recordPause(maxDuration));
    pauseEndNanos = Math.max(pauseEndNanos, getNowNanos() + maxDuration.toNanos());
    session.process.pause();
    return session.process::resume;
  }

  private Session startSession(SimulatedProcess process) {
    Duration deliveryTimeout = choices.chooseDuration(1_000, 30_000);
    ClientConfig.Builder config =
        ClientConfig.builder()
            .deliveryTimeout(deliveryTimeout)
            .linger(choices.isChosen(0.3) ? Duration.ZERO : choices.chooseDuration(2, 200))
            .bufferBytes(choices.chooseLong(32 << 10, 4 << 20));
    ClientCore core =
        SimulatedCluster.createClient(
            process, cluster.getServers(), config, RandomSettings.chooseClientTuning(choices));
    WorkloadClient client =
        new WorkloadClient(new CoreStore(core), workload, recorder, deliveryTimeout, OUTCOME_SLACK);
    if (process.isPaused()) {
      client.recordPause(Duration.ofNanos(Math.max(0, pauseEndNanos - getNowNanos())));
    }
    processClients.add(client);
    return new Session(process, core, client);
  }

  private long getNowNanos() {
    return cluster.getSimulation().getNowNanos();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The history records every outcome.
  private void scheduleBurst(Session current) {
    if (meanIntervalNanos == 0) {
      return;
    }
    int burstSize = choices.chooseInt(1, 12);
    current.process.schedule(
        choices.random().nextLong(2 * meanIntervalNanos * burstSize),
        () -> {
          if (meanIntervalNanos != 0 && current.equals(session)) {
            issueRequests(burstSize);
            tableWorkloads.forEach(this::issueTableRequest);
            if (choices.isChosen(RESOLVE_PROBABILITY)) {
              current.client.resolveUnknownWrites();
            }
            scheduleBurst(current);
          }
        });
  }

  private void issueTableRequest(TableWorkload tableWorkload) {
    if (role == Role.WRITER && choices.isChosen(TABLE_WRITE_PROBABILITY)) {
      tableWorkload.issueWrite(session.core);
    } else if (choices.isChosen(TABLE_READ_PROBABILITY)) {
      tableWorkload.issueRead(session.core);
    }
  }

  private <T> CompletableFuture<T> recordFailure(CompletableFuture<T> call) {
    return call.whenComplete(
        (result, failure) -> {
          if (failure != null) {
            lastFailure = failure;
            failureCount += isRefusalOfFullCluster(failure) ? 0 : 1;
          }
        });
  }

  static boolean isRefusalOfFullCluster(Throwable failure) {
    return failure instanceof WriteException refusal
        && refusal.getStatus() == WriteStatus.NOT_APPLIED
        && String.valueOf(refusal.getMessage()).contains("the cluster is full");
  }

  private final class CoreStore implements AsyncStore {
    private final ClientCore core;

    CoreStore(ClientCore core) {
      this.core = core;
    }

    @Override
    public CompletableFuture<WriteResult> write(Mutation mutation) {
      return recordFailure(core.tryWrite(mutation));
    }

    @Override
    public CompletableFuture<Optional<Row>> get(String table, byte[] rowKey) {
      return recordFailure(core.get(table, rowKey));
    }

    @Override
    public CompletableFuture<RowPage> scanPage(
        String table, byte[] startKey, byte[] endKey, int rowLimit) {
      return recordFailure(core.scanPage(table, startKey, endKey, rowLimit));
    }

    @Override
    public CompletableFuture<WriteStatus> resolve(WriteException failure) {
      return core.resolve(failure);
    }
  }
}
