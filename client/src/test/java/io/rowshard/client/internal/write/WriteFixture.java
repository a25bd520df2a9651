package io.rowshard.client.internal.write;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.client.Append;
import io.rowshard.client.OverflowPolicy;
import io.rowshard.client.internal.CallbackDispatcher;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.client.internal.FailureLog;
import io.rowshard.client.internal.MetricCounters;
import io.rowshard.client.internal.health.HealthMonitor;
import io.rowshard.client.internal.routing.Cluster;
import io.rowshard.runtime.Address;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.util.List;
import java.util.UUID;

/** The data structures of the write path, without a pipeline or a server. */
final class WriteFixture {
  static final int BUFFER_ROW_COUNT = 100;
  static final int ROW_BYTES = createWrite().getSizeBytes();

  final Simulation simulation = new Simulation(1);
  final ClientContext context;
  final Cluster cluster;
  final PendingWriteTracker tracker;
  private final HealthMonitor monitor;
  private final FailureLog failureLog;
  private long lastSequence;

  WriteFixture(OverflowPolicy policy) {
    SimulatedProcess process = simulation.addMachine("client").startProcess();
    context =
        new ClientContext(
            process,
            ClientTuning.defaults(),
            0,
            SECONDS.toNanos(30),
            (long) BUFFER_ROW_COUNT * ROW_BYTES,
            policy,
            SECONDS.toNanos(2),
            new MetricCounters());
    cluster = Cluster.create(context, process.getNetwork(), List.of(), null);
    cluster.clock().addSample(process.getWallClockMillis(), 0);
    monitor = new HealthMonitor(context, cluster);
    CallbackDispatcher dispatcher = new CallbackDispatcher(process, process);
    failureLog = new FailureLog(context.counters(), dispatcher, null);
    tracker = new PendingWriteTracker(context, dispatcher, failureLog, cluster.clock());
  }

  static PendingWrite createWrite() {
    return MutationEncoder.encode(new Append("t", new byte[1]).add("c", new byte[1_000]));
  }

  ServerQueue createServer() {
    return new ServerQueue(
        context, monitor.getServer(new Address("server", 7400)), server -> {}, server -> {});
  }

  RangeQueue createRange(ServerQueue server, int rowCount) {
    RangeQueue range = new RangeQueue("t", 1, 1, 1, server, released -> {});
    addRows(range, rowCount);
    return range;
  }

  void addRows(RangeQueue range, int rowCount) {
    for (int i = 0; i < rowCount; i++) {
      PendingWrite write = createWrite();
      write.batch = failureLog.getThreadOwner().getOpenBatch();
      write.sequence = ++lastSequence;
      write.enqueueNanos = context.getNowNanos();
      tracker.add(write);
      range.add(write);
      range.server.addWrite(range, write);
    }
  }

  WriteCall startCall(ServerQueue server) {
    WriteCall call = new WriteCall(new UUID(0, 0), server, context.getNowNanos());
    server.startCall(call, cluster.clock());
    return call;
  }

  static long countRows(RangeQueue range) {
    return range.getSizeBytes() / ROW_BYTES;
  }
}
