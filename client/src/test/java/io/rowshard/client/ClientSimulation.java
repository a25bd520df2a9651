package io.rowshard.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.rowshard.client.internal.CallbackDispatcher;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A {@link FakeCluster} and its clients in virtual time. Table "t" has one range per server. */
final class ClientSimulation {
  final Simulation simulation;
  final FakeCluster cluster = new FakeCluster();
  private final List<SimulatedProcess> clientProcesses = new ArrayList<>();

  ClientSimulation(int serverCount) {
    this(1, serverCount);
  }

  /**
   * The range of server index 0 holds the keys from "a", that of index 1 those from "b", and so on.
   */
  ClientSimulation(long seed, int serverCount) {
    simulation = new Simulation(seed);
    for (int i = 0; i < serverCount; i++) {
      SimulatedMachine machine = simulation.addMachine("server-" + i);
      SimulatedProcess process = machine.startProcess();
      cluster.addServer(process, process.getNetwork(), machine.getAddress(7400));
    }
    cluster.createTable(
        "t",
        IntStream.range(1, serverCount)
            .mapToObj(ClientSimulation::getRangeKey)
            .toArray(String[]::new));
  }

  static String getRangeKey(int serverIndex) {
    return String.valueOf((char) ('a' + serverIndex));
  }

  static byte[] encode(String text) {
    return text.getBytes(UTF_8);
  }

  static Put createPut(String key, String value) {
    return new Put("t", encode(key)).add("c", encode(value));
  }

  static Increment createIncrement(String key) {
    return new Increment("t", encode(key)).add("n", 1);
  }

  FakeServer getServer(int index) {
    return cluster.servers.get(index);
  }

  SimulatedProcess getProcess(int index) {
    return (SimulatedProcess) getServer(index).loop;
  }

  SimulatedProcess getLastClientProcess() {
    return Iterables.getLast(clientProcesses);
  }

  long getCounter(String key) {
    byte[] value = cluster.getCell("t", key, "n");
    return value == null ? 0 : Longs.fromByteArray(value);
  }

  ClientConfig.Builder configure() {
    return ClientConfig.builder()
        .bootstrapServers(
            cluster.servers.stream()
                .map(server -> server.address.toString())
                .collect(Collectors.joining(",")));
  }

  ClientCore connect() {
    return connect(configure());
  }

  ClientCore connect(ClientConfig.Builder config) {
    return connect(config, ClientTuning.defaults());
  }

  ClientCore connect(ClientConfig.Builder config, ClientTuning tuning) {
    SimulatedProcess process =
        simulation.addMachine("client-" + clientProcesses.size()).startProcess();
    clientProcesses.add(process);
    return new ClientCore(
        config.build(),
        tuning,
        process,
        process.getNetwork(),
        new CallbackDispatcher(process, process));
  }

  /** Makes {@code client} fetch the map, so that a test's fault meets a warm cache. */
  ClientCore warmUp(ClientCore client) {
    await(client.get("t", encode("warm-up")));
    return client;
  }

  <T> T await(CompletableFuture<T> future) {
    return simulation.await(future);
  }

  <E extends RowshardException> E awaitFailure(CompletableFuture<?> future, Class<E> type) {
    Throwable failure = await(future.handle((value, thrown) -> thrown));
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    assertThat(cause).isInstanceOf(type);
    return type.cast(cause);
  }

  WriteException awaitFailure(CompletableFuture<WriteResult> write) {
    return awaitFailure(write, WriteException.class);
  }

  /** Returns the virtual time that {@code future} still takes. */
  Duration measureWait(CompletableFuture<?> future) {
    long startNanos = simulation.getNowNanos();
    simulation.runUntil(future::isDone);
    return Duration.ofNanos(simulation.getNowNanos() - startNanos);
  }
}
