package io.rowshard.client.internal.admin;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.LossReport;
import io.rowshard.protocol.proto.PendingRepairs;
import io.rowshard.protocol.proto.ReplicaCommand;
import io.rowshard.runtime.Address;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The commands of {@link AsyncAdmin} on replicas and their loss. */
public interface AsyncReplicaCommands extends AsyncClusterCommands {
  default CompletableFuture<Void> waitUntilReplicated() {
    return getRunner()
        .getOperations()
        .superviseStage(
            runReplicaCommand(
                    "waitUntilReplicated",
                    ReplicaCommand.newBuilder().setWaitUntilReplicated(Empty.getDefaultInstance()))
                .thenAccept(unused -> {}));
  }

  default CompletableFuture<LossReport> previewReplicaLoss(String... serverAddresses) {
    return runDeclareLost(
        "previewReplicaLoss", serverAddresses, ReplicaCommand.DeclareLost.newBuilder());
  }

  default CompletableFuture<Void> declareReplicasLost(String... serverAddresses) {
    return getRunner()
        .getOperations()
        .superviseStage(
            runDeclareLost(
                    "declareReplicasLost",
                    serverAddresses,
                    ReplicaCommand.DeclareLost.newBuilder().setConfirmed(true))
                .thenAccept(unused -> {}));
  }

  default CompletableFuture<Void> declareStoppedMachinesLost(String... serverAddresses) {
    ReplicaCommand.DeclareLost.Builder declaration =
        ReplicaCommand.DeclareLost.newBuilder().setConfirmed(true).setMachinesAreStopped(true);
    return getRunner()
        .getOperations()
        .superviseStage(
            runDeclareLost("declareStoppedMachinesLost", serverAddresses, declaration)
                .thenAccept(unused -> {}));
  }

  default CompletableFuture<Void> finishRepair(PendingRepairs repairs) {
    return getRunner()
        .getOperations()
        .superviseStage(
            runReplicaCommand("finishRepair", ReplicaCommand.newBuilder().setFinishRepair(repairs))
                .thenAccept(unused -> {}));
  }

  default CompletableFuture<PendingRepairs> listPendingRepairs() {
    return getRunner()
        .getOperations()
        .superviseStage(
            getClusterStatus().thenApply(status -> status.getReplicas().getPendingRepairs()));
  }

  default CompletableFuture<LossReport> findDataLoss() {
    return getRunner()
        .getOperations()
        .superviseStage(
            runReplicaCommand(
                    "findDataLoss",
                    ReplicaCommand.newBuilder()
                        .setAcceptLoss(ReplicaCommand.AcceptLoss.getDefaultInstance()))
                .thenApply(AdminResponse::getLossReport));
  }

  default CompletableFuture<Void> acceptDataLoss(LossReport report) {
    ReplicaCommand.Builder command = ReplicaCommand.newBuilder();
    command.getAcceptLossBuilder().setFingerprint(report.getFingerprint());
    return getRunner()
        .getOperations()
        .superviseStage(runReplicaCommand("acceptDataLoss", command).thenAccept(unused -> {}));
  }

  default CompletableFuture<List<LossReport>> listAcceptedLosses() {
    return listLosses("listAcceptedLosses", ReplicaCommand.newBuilder());
  }

  default CompletableFuture<List<LossReport>> listLosses() {
    return listLosses("listLosses", ReplicaCommand.newBuilder().setIncludesDeclarations(true));
  }

  private CompletableFuture<List<LossReport>> listLosses(
      String description, ReplicaCommand.Builder command) {
    return getRunner()
        .getOperations()
        .superviseStage(
            runReplicaCommand(
                    description, command.setListAcceptedLosses(Empty.getDefaultInstance()))
                .thenApply(AdminResponse::getAcceptedLossesList));
  }

  private CompletableFuture<LossReport> runDeclareLost(
      String verb, String[] serverAddresses, ReplicaCommand.DeclareLost.Builder declaration) {
    checkArgument(serverAddresses.length > 0, "serverAddresses is empty");
    List<String> targets =
        Arrays.stream(serverAddresses).map(Address::parse).map(Address::toString).toList();
    ReplicaCommand.Builder command =
        ReplicaCommand.newBuilder().setDeclareLost(declaration.addAllServerAddresses(targets));
    return getRunner()
        .getOperations()
        .superviseStage(
            runReplicaCommand(verb + " of servers=" + targets, command)
                .thenApply(AdminResponse::getLossReport));
  }

  private CompletableFuture<AdminResponse> runReplicaCommand(
      String description, ReplicaCommand.Builder command) {
    CommandRunner runner = getRunner();
    CommandAttempts attempts = new CommandAttempts(runner);
    return runner.runOperation(
        description,
        operation -> {
          if (command.getToken() == 0) {
            command.setToken(runner.createToken());
          }
          AdminRequest.Builder request = AdminRequest.newBuilder().setReplicaCommand(command);
          Consumer<AdminRequest.Builder> sender =
              prepared ->
                  operation.await(runner.callCoordinator(operation, prepared), operation::complete);
          if (command.getDeclareLost().getConfirmed()) {
            runner.fetchMapVersion(
                operation, base -> sender.accept(attempts.prepareRequest(request, base)));
          } else {
            sender.accept(request);
          }
        });
  }
}
