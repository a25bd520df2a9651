package io.rowshard.client.internal.admin;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.client.Admin;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.NodeMetrics;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.cluster.UpgradeBlockers;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.ClusterStatus;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.runtime.Address;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The commands of {@link AsyncAdmin} on servers and on the whole cluster. */
public interface AsyncClusterCommands {
  CommandRunner getRunner();

  default CompletableFuture<Void> drainServer(String serverAddress) {
    return setServerState("drainServer", ServerInfo.State.DRAINING, serverAddress);
  }

  default CompletableFuture<Void> undrainServer(String serverAddress) {
    return setServerState("undrainServer", ServerInfo.State.ACTIVE, serverAddress);
  }

  default CompletableFuture<Void> drainServers(String... serverAddresses) {
    return setServerState("drainServers", ServerInfo.State.DRAINING, serverAddresses);
  }

  default CompletableFuture<Void> undrainServers(String... serverAddresses) {
    return setServerState("undrainServers", ServerInfo.State.ACTIVE, serverAddresses);
  }

  default CompletableFuture<Void> decommissionServer(String serverAddress) {
    return setServerState("decommissionServer", ServerInfo.State.DECOMMISSIONED, serverAddress);
  }

  /** See {@link Admin#confirmTime} and {@link Admin#confirmTimeAndDiscardStep}. */
  default CompletableFuture<Void> confirmTime(boolean discardsStep) {
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getConfirmTimeBuilder().setDiscardStep(discardsStep);
    return getRunner().runCommandOnce("confirmTime", request);
  }

  default CompletableFuture<ClusterStatus> getClusterStatus() {
    CommandRunner runner = getRunner();
    AdminRequest request =
        AdminRequest.newBuilder().setGetStatus(Empty.getDefaultInstance()).build();
    return runner.runOperation(
        "getClusterStatus",
        operation ->
            operation.await(
                runner
                    .getServerCalls()
                    .callAnyServer(
                        Methods.ADMIN,
                        request,
                        /* waitNanos= */ 0,
                        operation.getRequestTimeoutNanos()),
                response -> operation.complete(response.getStatus())));
  }

  default CompletableFuture<Void> finalizeUpgrade() {
    CommandRunner runner = getRunner();
    AdminRequest.Builder request =
        AdminRequest.newBuilder().setFinalizeUpgrade(Empty.getDefaultInstance());
    // A node of an older release does not know the command, so it could not name the cause.
    return runner.runCommand(
        "finalizeUpgrade",
        operation ->
            operation.await(
                runner.callCoordinator(
                    operation, AdminRequest.newBuilder().setGetStatus(Empty.getDefaultInstance())),
                response -> {
                  String refusal = UpgradeBlockers.findRefusal(response.getStatus());
                  if (refusal == null) {
                    runner.sendCommand(operation, request);
                  } else {
                    operation.fail(ErrorCode.INVALID_ARGUMENT, refusal);
                  }
                }));
  }

  default CompletableFuture<Void> changeSettings(
      Map<String, String> values, Set<String> unsetNames) {
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getChangeSettingsBuilder().putAllValues(values).addAllUnsetNames(unsetNames);
    return getRunner().runCommandOnce("changeSettings", request);
  }

  default CompletableFuture<List<NodeMetrics>> getNodeMetrics() {
    CommandRunner runner = getRunner();
    return runner.runOnFreshMap("getNodeMetrics", null, runner.getServerCalls()::collectMetrics);
  }

  private CompletableFuture<Void> setServerState(
      String verb, ServerInfo.State state, String... serverAddresses) {
    CommandRunner runner = getRunner();
    checkArgument(serverAddresses.length > 0, "serverAddresses is empty");
    List<Address> targets = Arrays.stream(serverAddresses).map(Address::parse).toList();
    List<String> names = targets.stream().map(Address::toString).toList();
    String description = verb + " of server=" + String.join(",", names);
    AdminRequest.Builder request = AdminRequest.newBuilder();
    AdminRequest.SetServerState.Builder command =
        request.getSetServerStateBuilder().setState(state);
    if (names.size() == 1) {
      command.setServerAddress(names.get(0));
    } else {
      command.addAllGroupAddresses(names);
    }
    CommandAttempts attempts = new CommandAttempts(runner);
    return runner.auditFailure(
        description,
        runner.runOnFreshMap(
            description,
            null,
            operation -> {
              if (targets.stream().allMatch(target -> runner.isKnownServer(operation, target))) {
                runner.fetchMapVersion(
                    operation,
                    base -> runner.sendCommand(operation, attempts.prepareRequest(request, base)));
              }
            }));
  }
}
