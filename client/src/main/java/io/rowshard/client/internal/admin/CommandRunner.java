package io.rowshard.client.internal.admin;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.RowshardException;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.Operation;
import io.rowshard.client.internal.Operations;
import io.rowshard.client.internal.routing.Cluster;
import io.rowshard.client.internal.routing.LocationCache;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.runtime.Address;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the commands of {@link AsyncAdmin}, retries them and audits their failures. Thread-safe.
 */
final class CommandRunner {
  /** The failures that the client can reach from a lookup or a check, without sending a command. */
  private static final ImmutableSet<ErrorCode> AUDITED_ERROR_CODES =
      Sets.immutableEnumSet(
          ErrorCode.TABLE_NOT_FOUND,
          ErrorCode.SNAPSHOT_NOT_FOUND,
          ErrorCode.INVALID_ARGUMENT,
          ErrorCode.PERMISSION_DENIED);

  private final ClientContext context;
  private final Supplier<Cluster> cluster;
  private final Operations operations;
  private final ServerCalls serverCalls;

  CommandRunner(ClientContext context, Supplier<Cluster> cluster, Operations operations) {
    this.context = context;
    this.cluster = cluster;
    this.operations = operations;
    this.serverCalls = new ServerCalls(context.tuning(), cluster);
  }

  Operations getOperations() {
    return operations;
  }

  ServerCalls getServerCalls() {
    return serverCalls;
  }

  long getNowNanos() {
    return context.getNowNanos();
  }

  LocationCache getCache() {
    return cluster.get().cache();
  }

  <T> CompletableFuture<T> runOperation(String description, Consumer<Operation<T>> attempt) {
    long deadlineNanos = operations.computeDeadlineNanos();
    return operations.submit(() -> operations.start(() -> description, deadlineNanos, attempt));
  }

  /** Runs a change to the cluster, whose {@code description} must not contain a row key. */
  CompletableFuture<Void> runCommand(String description, Consumer<Operation<Void>> attempt) {
    return auditFailure(description, runOperation(description, attempt));
  }

  /** Runs a command of which at most one attempt takes effect. */
  CompletableFuture<Void> runCommandOnce(String description, AdminRequest.Builder request) {
    CommandAttempts attempts = new CommandAttempts(this);
    return runCommand(
        description,
        operation ->
            fetchMapVersion(
                operation, base -> sendCommand(operation, attempts.prepareRequest(request, base))));
  }

  /** Returns the outcome of {@code command}, after reporting its failure to the audit log. */
  CompletableFuture<Void> auditFailure(String description, CompletableFuture<Void> command) {
    long deadlineNanos = operations.computeDeadlineNanos();
    return operations.superviseStage(
        command.exceptionallyCompose(
            failure ->
                Throwables.getRootCause(failure) instanceof RowshardException cause
                        && AUDITED_ERROR_CODES.contains(cause.getCode())
                    ? reportFailure(description, cause.getCode(), deadlineNanos)
                        .exceptionally(reportError -> null)
                        .thenCompose(unused -> command)
                    : command));
  }

  private CompletableFuture<Void> reportFailure(
      String description, ErrorCode code, long deadlineNanos) {
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getReportFailureBuilder().setCommand(description).setErrorCode(code.name());
    return operations.submit(
        () ->
            operations.<Void>start(
                () -> "reportFailure of " + description,
                Math.min(
                    deadlineNanos, context.getNowNanos() + context.tuning().requestTimeoutNanos()),
                operation -> sendCommand(operation, request)));
  }

  <T> CompletableFuture<T> runOnFreshMap(
      String description, @Nullable String table, Consumer<Operation<T>> attempt) {
    return runOperation(
        description, operation -> operation.refreshMap(table, () -> attempt.accept(operation)));
  }

  /** Asks the coordinator, because a server that is cut off from it has an old map. */
  void findTable(Operation<?> operation, String table, Consumer<AdminResponse> continuation) {
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getFindTableBuilder().setName(table);
    operation.await(callCoordinator(operation, request), continuation);
  }

  /** Fetches the coordinator's map version, which the lookup of any name returns. */
  void fetchMapVersion(Operation<?> operation, Consumer<AdminResponse> continuation) {
    findTable(operation, "", continuation);
  }

  /** Returns this machine's wall clock, which may be wrong. */
  long getWallClockMillis() {
    return context.loop().getWallClockMillis();
  }

  /** Returns a non-zero identifier for the retries of one command. Call it on the event loop. */
  long createToken() {
    return context.loop().getRandom().nextLong() | 1;
  }

  /** Returns true, or fails the operation. */
  boolean isKnownServer(Operation<?> operation, Address address) {
    boolean isKnown = getCache().containsServer(address);
    if (!isKnown) {
      operation.fail(ErrorCode.INVALID_ARGUMENT, "the cluster has no server at " + address);
    }
    return isKnown;
  }

  void sendCommand(Operation<Void> operation, AdminRequest.Builder request) {
    operation.await(callCoordinator(operation, request), response -> operation.complete(null));
  }

  CompletableFuture<AdminResponse> callCoordinator(
      Operation<?> operation, AdminRequest.Builder request) {
    return serverCalls
        .callAnyServer(
            Methods.ADMIN,
            request.build(),
            ServerCalls.COMMAND_WAIT_NANOS,
            operation.getRequestTimeoutNanos())
        .thenApply(
            response -> {
              cluster.get().locator().requireVersion(response.getMapVersion());
              return response;
            });
  }
}
