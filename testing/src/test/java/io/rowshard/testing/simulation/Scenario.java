package io.rowshard.testing.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.client.Append;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.client.WriteOutcome;
import io.rowshard.protocol.client.WriteRequest;
import io.rowshard.protocol.proto.ElectionRequest;
import io.rowshard.protocol.proto.ElectionStatus;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.segment.SegmentConfig;
import io.rowshard.server.ServerConfig;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import io.rowshard.testing.bytecode.MeteredThread;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Five simulated servers and a table of one range, with the steps that scripted tests share. */
final class Scenario {
  static final String TABLE = "table";
  static final byte[] KEY = toBytes("row");
  static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(30);

  /** A frame starts with its version, its method and a call ID of 4 bytes. */
  static final int FRAME_HEADER_BYTES = 6;

  final Simulation simulation;
  final SimulatedNetwork network;
  final SimulatedCluster cluster;

  /** The machine of {@link #client}, which faults may cut off. */
  final SimulatedMachine clientMachine;

  final ClientCore client;

  /** A second client, for commands and for checking the result. */
  final ClientCore observer;

  final SimulatedProcess observerProcess;

  Scenario(long seed) {
    this(seed, Collections.nCopies(5, ""));
  }

  /** Starts one server for each element of {@code racks}. */
  Scenario(long seed, List<String> racks) {
    this(seed, racks, 8 << 20);
  }

  Scenario(long seed, List<String> racks, long memoryBytes) {
    this(seed, racks, server -> server.memoryBytes(memoryBytes));
  }

  /** {@code overrides} changes the settings of every server. */
  Scenario(long seed, List<String> racks, Consumer<ServerConfig.Builder> overrides) {
    this(seed, racks, overrides, /* isBalancing= */ false);
  }

  Scenario(
      long seed,
      List<String> racks,
      Consumer<ServerConfig.Builder> overrides,
      boolean isBalancing) {
    this(seed, racks, overrides, isBalancing, ClusterVersion.LATEST);
  }

  /** Starts a cluster at {@code initialVersion}, which {@link #finalizeUpgrade} raises. */
  Scenario(long seed, ClusterVersion initialVersion) {
    this(seed, Collections.nCopies(5, ""), server -> {}, /* isBalancing= */ false, initialVersion);
  }

  Scenario(
      long seed,
      List<String> racks,
      Consumer<ServerConfig.Builder> overrides,
      boolean isBalancing,
      ClusterVersion initialVersion) {
    simulation = new Simulation(seed, MeteredThread::getWorkCount);
    network = simulation.getNetwork();
    cluster =
        new SimulatedCluster(
            simulation,
            new SimulatedCluster.Settings(
                coordinator ->
                    coordinator.balancingEnabled(isBalancing).initialClusterVersion(initialVersion),
                server ->
                    overrides.accept(
                        server
                            .memoryBytes(8 << 20)
                            .segment(
                                SegmentConfig.builder()
                                    .segmentBytes(64 << 10)
                                    .runChunkBytes(16 << 10)
                                    .build()))));
    clientMachine = simulation.addMachine("client");
    observerProcess = simulation.addMachine("observer").startProcess();
    racks.forEach(cluster::addServer);
    simulation.runUntil(() -> cluster.getServers().stream().allMatch(cluster::isReady));
    client = createClient(clientMachine.startProcess());
    observer = createClient(observerProcess);
    simulation.await(getAdmin().createTable(TABLE, List.of()));
    save(createPut("first"));
    // A new coordinator evicts no server, and each log registers its spare segments.
    simulation.runFor(Duration.ofSeconds(3));
  }

  /** Returns three seeds, or as many as the property {@code rowshard.test.seedCount} says. */
  static LongStream getSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("rowshard.test.seedCount", 3));
  }

  static byte[] toBytes(String text) {
    return text.getBytes(UTF_8);
  }

  static Put createPut(String value) {
    return new Put(TABLE, KEY).add("value", toBytes(value));
  }

  static Increment createIncrement(long delta) {
    return new Increment(TABLE, KEY).add("count", delta);
  }

  static Append createAppend(String suffix) {
    return new Append(TABLE, KEY).add("list", toBytes(suffix));
  }

  /**
   * Returns the method of a request's frame, or the error code of a response's. A keep-alive has
   * neither, and gives -1.
   */
  static int getMethodId(ByteBuffer frame) {
    return frame.remaining() < FRAME_HEADER_BYTES ? -1 : frame.get(frame.position() + 1);
  }

  /** Returns once every server has the latest cluster version. */
  void finalizeUpgrade() {
    simulation.await(getAdmin().finalizeUpgrade());
  }

  /** Starts a client on a new machine. */
  ClientCore addClient(String host, Duration deliveryTimeout) {
    return SimulatedCluster.createClient(
        simulation.addMachine(host).startProcess(),
        cluster.getServers(),
        ClientConfig.builder().deliveryTimeout(deliveryTimeout),
        ClientTuning.defaults());
  }

  private ClientCore createClient(SimulatedProcess process) {
    ClientConfig.Builder config =
        ClientConfig.builder().linger(Duration.ZERO).deliveryTimeout(DELIVERY_TIMEOUT);
    return SimulatedCluster.createClient(
        process, cluster.getServers(), config, ClientTuning.defaults());
  }

  AsyncAdmin getAdmin() {
    return observer.getAdmin();
  }

  WriteResult save(Mutation mutation) {
    return simulation.await(client.write(mutation));
  }

  WriteException awaitFailure(CompletableFuture<WriteResult> write) {
    Throwable thrown = catchThrowable(() -> simulation.await(write));
    assertThat(thrown).as("the failure of the write").hasCauseInstanceOf(WriteException.class);
    return (WriteException) thrown.getCause();
  }

  Row readRow() {
    return simulation.await(observer.get(TABLE, KEY)).orElseThrow();
  }

  String readText(String column) {
    byte[] value = readRow().getValue(column);
    return value == null ? "" : new String(value, UTF_8);
  }

  long getCount(String counterName) {
    return cluster.collectCounts().get("rowshard." + counterName);
  }

  /** Returns the record of the range of {@link #KEY}, which is always the table's last range. */
  RangeRecord getRange() {
    return cluster.getMetadata().getRanges().stream()
        .filter(range -> range.getEndKey().isEmpty())
        .findAny()
        .orElseThrow();
  }

  Node getOwner() {
    return cluster.findNode(cluster.getMetadata().findOwnerHost(getRange()));
  }

  /** Returns a server that does not own the range. */
  Node findOtherServer() {
    List<Node> servers = cluster.getServers();
    return servers.get((servers.indexOf(getOwner()) + 1) % servers.size());
  }

  /**
   * Saves more than a new owner copies to its log with the default memory. If the owner fails
   * before its next commit, the range then opens only after a flush.
   */
  void saveLongTail() {
    saveLongTail(addClient("tail-writer-" + simulation.getMachines().size(), DELIVERY_TIMEOUT));
  }

  void saveLongTail(ClientCore writer) {
    simulation.await(
        writer.write(new Put(TABLE, toBytes("filler")).add("value", new byte[33_000])));
  }

  void flushTable() {
    simulation.await(getAdmin().flushTable(TABLE));
    simulation.runFor(Duration.ofSeconds(2)); // The manifest is committed.
  }

  CompletableFuture<Void> startMove(Node target) {
    return getAdmin().moveRange(TABLE, KEY, SimulatedCluster.getClientAddress(target));
  }

  /** Writes until the range splits at {@link #KEY}. That needs a split rate of a few rows. */
  void splitByLoad(Put lowerPut) {
    while (cluster.getMetadata().getRanges().size() == 1) {
      save(lowerPut);
      save(createPut("upper"));
      save(createPut("upper"));
      simulation.runFor(Duration.ofMillis(200));
    }
    assertThat(getRange().getStartKey().toByteArray()).isEqualTo(KEY);
  }

  void awaitMergeStart() {
    simulation.runUntil(
        () ->
            cluster.getServers().stream()
                .anyMatch(server -> server.getProcessCount("rowshard.server.range.merges") > 0));
  }

  CompletableFuture<Void> startSplit() {
    return getAdmin().splitRange(TABLE, toBytes("m"));
  }

  /**
   * Cuts the owner's power, waits until the range is open elsewhere, and starts the server again.
   */
  void crashOwner() {
    Node owner = getOwner();
    owner.getMachine().cutPower();
    awaitOwnerOtherThan(owner);
    owner.start();
    simulation.runUntil(() -> cluster.isReady(owner));
  }

  void awaitOwnerOtherThan(Node formerOwner) {
    simulation.runUntil(
        () -> cluster.getMetadata().isOpen(getRange()) && getOwner() != formerOwner);
  }

  /** Lets the client's requests arrive, but no reply. */
  void blockReplies() {
    cluster.getServers().forEach(server -> network.block(server.getMachine(), clientMachine));
  }

  /** Drops what the client's connections hold, and ends all partitions. */
  void dropRepliesAndHeal() {
    network.resetConnections(clientMachine);
    network.heal();
  }

  /**
   * Discards each write request of the client until the frame filter is replaced.
   *
   * @return the bodies of the discarded requests, for {@link #deliverRequest}
   */
  List<byte[]> interceptRequests() {
    List<byte[]> bodies = new ArrayList<>();
    network.setFrameFilter(
        (source, target, content) -> {
          if (source != clientMachine || getMethodId(content) != Methods.WRITE.id()) {
            return Verdict.DELIVER;
          }
          byte[] body = new byte[content.remaining() - FRAME_HEADER_BYTES];
          content.get(content.position() + FRAME_HEADER_BYTES, body);
          bodies.add(body);
          return Verdict.DISCARD_REST;
        });
    return bodies;
  }

  /**
   * Sends a request of one range to its present owner, and returns the outcomes. The request gets
   * the range's present ID and epoch, so that only the session state can stop it.
   */
  CompletableFuture<List<WriteOutcome>> deliverRequest(byte[] body) {
    ByteBuf request =
        Unpooled.copiedBuffer(body)
            .setLong(WriteRequest.HEADER_BYTES, getRange().getRangeId())
            .setInt(WriteRequest.HEADER_BYTES + Long.BYTES, getRange().getEpoch());
    return openChannel(getOwner())
        .call(Methods.WRITE, request, DELIVERY_TIMEOUT.toNanos())
        .thenApply(Scenario::readOutcomes);
  }

  RpcChannel openChannel(Node server) {
    return openChannel(Address.parse(SimulatedCluster.getClientAddress(server)));
  }

  @CanIgnoreReturnValue
  ElectionStatus callElection(Node coordinator, ElectionRequest request) {
    return simulation.await(
        openChannel(coordinator.getMachine().getAddress(SimulatedCluster.COORDINATOR_PORT))
            .call(Methods.ELECTION, request, Duration.ofSeconds(5).toNanos()));
  }

  private RpcChannel openChannel(Address address) {
    return new RpcChannel(
        observerProcess, ClusterNetwork.createForClient(observerProcess.getNetwork()), address);
  }

  private static List<WriteOutcome> readOutcomes(ByteBuf response) {
    List<WriteOutcome> outcomes = new ArrayList<>();
    try {
      for (response.skipBytes(WriteOutcome.RESPONSE_HEADER_BYTES); response.isReadable(); ) {
        outcomes.add(WriteOutcome.fromId(response.skipBytes(Long.BYTES).readByte()));
        response.skipBytes(response.readInt());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return outcomes;
  }
}
