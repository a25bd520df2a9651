package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.TABLE;

import com.google.protobuf.ByteString;
import io.rowshard.client.Permission;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Adds the steps for tests of what the coordinators of a {@link StandbyScenario} exchange. */
abstract class MirrorScenario extends StandbyScenario {
  static final String WORKER = "worker";
  static final Set<Permission> READ = Set.of(Permission.READ);

  private int inspectorCount;

  MirrorScenario(long seed) {
    super(seed);
  }

  /** Drops the calls from the coordinators of {@code caller} to the other cluster. */
  void blockCoordinators(SimulatedCluster caller, SimulatedCluster callee) {
    for (Node coordinator : caller.getCoordinators()) {
      callee
          .getServers()
          .forEach(server -> primary.network.block(coordinator.getMachine(), server.getMachine()));
    }
  }

  /** Returns the coordinator's entry of the table, whose ID is 0 if it does not exist. */
  TableInfo fetchTable(SimulatedCluster site) {
    String hostPrefix = site == cluster ? "west-" : "";
    SimulatedProcess process =
        simulation.addMachine(hostPrefix + "inspector-" + inspectorCount++).startProcess();
    RpcChannel channel =
        new RpcChannel(
            process,
            ClusterNetwork.createForClient(process.getNetwork()),
            Address.parse(getAddress(site)));
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getFindTableBuilder().setName(TABLE);
    TableInfo table =
        simulation
            .await(channel.call(Methods.ADMIN, request.build(), Duration.ofSeconds(10).toNanos()))
            .getTable();
    channel.disconnect();
    return table;
  }

  /** Permits the columns that start with one of {@code prefixes}, as the HBase adapter does. */
  CompletableFuture<Void> replaceSchema(
      SimulatedCluster site, AsyncAdmin siteAdmin, List<String> prefixes) {
    AdminRequest.ChangeTable.Builder command =
        AdminRequest.ChangeTable.newBuilder()
            .setName(TABLE)
            .setExpectedMapVersion(fetchTable(site).getMapVersion());
    command
        .getReplaceSchemaBuilder()
        .setSchema(ByteString.copyFromUtf8(prefixes.toString()))
        .addAllColumnPrefixes(prefixes.stream().map(ByteString::copyFromUtf8).toList());
    return siteAdmin.changeTableConditionally(command.build());
  }

  List<String> fetchPrefixes(SimulatedCluster site) {
    return fetchTable(site).getColumnPrefixesList().stream().map(ByteString::toStringUtf8).toList();
  }
}
