package io.rowshard.cli.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import io.rowshard.cli.data.ClientOptions;
import io.rowshard.cli.data.Output;
import io.rowshard.node.NodeState;
import io.rowshard.node.config.Ports;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.ElectionRequest;
import io.rowshard.protocol.proto.ElectionStatus;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.NettyRuntime;
import io.rowshard.runtime.Network;
import io.rowshard.runtime.TlsCredentials;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The coordinators' own account of why they have no quorum, or admit no server. A server that has
 * not joined accepts no client, so their addresses come from its HTTP port.
 */
record QuorumReport(List<Member> members) {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** {@code status} is null if the coordinator does not respond. */
  record Member(Address address, String state, @Nullable ElectionStatus status) {}

  /**
   * Sends {@code request} to the coordinators. Returns nothing if they have a quorum and await no
   * witness, or if no bootstrap server names them.
   */
  static Optional<QuorumReport> fetchReport(ClientOptions options, ElectionRequest request)
      throws IOException {
    TlsCredentials credentials = options.loadCredentials();
    List<Member> members;
    try (NettyRuntime runtime = NettyRuntime.create("status", NettyRuntime::halt)) {
      List<Address> coordinators = findCoordinators(options.listBootstrapServers(), credentials);
      members = queryMembers(runtime, credentials, coordinators, request);
    }
    boolean hasQuorum =
        members.stream()
            .anyMatch(member -> member.status != null && member.status.getDelayReason().isEmpty());
    QuorumReport report = new QuorumReport(members);
    return members.isEmpty() || (hasQuorum && !report.awaitsWitness())
        ? Optional.empty()
        : Optional.of(report);
  }

  boolean awaitsWitness() {
    return !listWitnesses().isEmpty();
  }

  private List<String> listWitnesses() {
    return members.stream()
        .map(Member::status)
        .filter(Objects::nonNull)
        .flatMap(status -> status.getAwaitedWitnessesList().stream())
        .toList();
  }

  private String describeProblem() {
    return awaitsWitness()
        ? "no live server has witnessed the joining servers"
        : "the coordinators have no quorum";
  }

  private static List<Address> findCoordinators(
      List<Address> servers, @Nullable TlsCredentials credentials) {
    for (Address server : servers) {
      try {
        Address http = new Address(server.host(), server.port() + Ports.SERVER_HTTP_OFFSET);
        return NodeState.fetch(http, credentials).coordinators();
      } catch (IOException | IllegalArgumentException e) {
        // The server is down, or has another HTTP port. The caller reports its own timeout.
      }
    }
    return List.of();
  }

  /**
   * Calls all coordinators at once. A declaration lasts for one attempt of an election, which is
   * shorter than the timeout of a call to a silent coordinator.
   */
  static List<Member> queryMembers(
      NettyRuntime runtime,
      @Nullable TlsCredentials credentials,
      List<Address> coordinators,
      ElectionRequest request)
      throws IOException {
    List<CompletableFuture<Member>> queries = new ArrayList<>();
    for (Address address : coordinators) {
      queries.add(queryMember(runtime, credentials, coordinators, address, request));
    }
    return queries.stream().map(CompletableFuture::join).toList();
  }

  private static CompletableFuture<Member> queryMember(
      NettyRuntime runtime,
      @Nullable TlsCredentials credentials,
      List<Address> coordinators,
      Address address,
      ElectionRequest request)
      throws IOException {
    CompletableFuture<ElectionStatus> response =
        runtime.call(
            () -> {
              Network network =
                  ClusterNetwork.createForNode(
                      runtime.createNetwork(credentials), "", coordinators);
              return new RpcChannel(runtime.getEventLoop(), network, address)
                  .call(Methods.ELECTION, request, TIMEOUT_NANOS);
            });
    return response
        .thenApply(
            status ->
                new Member(
                    address,
                    status.getDelayReason().isEmpty()
                        ? "in a quorum"
                        : "waiting: " + status.getDelayReason(),
                    status))
        .exceptionally(
            failure ->
                new Member(
                    address, "down: " + Throwables.getRootCause(failure).getMessage(), null));
  }

  /**
   * Returns the servers whose answer or loss would let the running coordinators form a quorum, or
   * admit servers.
   */
  List<String> listBlockingServers() {
    if (awaitsWitness()) {
      return listWitnesses();
    }
    List<ElectionStatus> statuses =
        members.stream().map(Member::status).filter(Objects::nonNull).toList();
    return statuses.size() <= members.size() / 2
        ? List.of()
        : statuses.stream()
            .flatMap(status -> status.getSilentServersList().stream())
            .distinct()
            .sorted()
            .toList();
  }

  /** Returns the live servers that a running coordinator places in one of {@code racks}. */
  List<String> listServersInRacks(List<String> racks) {
    return members.stream()
        .map(Member::status)
        .filter(Objects::nonNull)
        .flatMap(
            status -> Maps.filterValues(status.getRacksMap(), racks::contains).keySet().stream())
        .distinct()
        .toList();
  }

  void printReport(Output output) {
    String nextStep = describeNextStep();
    output.printResult(
        "cluster       degraded: %s\n\n%s\n\n%s"
            .formatted(
                describeProblem(),
                Output.formatTable(
                    List.of("COORDINATOR", "STATE"),
                    members.stream()
                        .map(each -> List.<Object>of(each.address, each.state))
                        .toList()),
                nextStep),
        Output.createObject(
            "problems",
            List.of(describeProblem()),
            "coordinatorStates",
            members.stream()
                .map(
                    each ->
                        Output.createObject(
                            "address", each.address.toString(), "state", each.state))
                .toList(),
            "nextStep",
            nextStep));
  }

  private String describeNextStep() {
    String downCoordinators =
        members.stream()
            .filter(member -> member.status == null)
            .map(member -> member.address.toString())
            .collect(Collectors.joining(" or "));
    if (downCoordinators.isEmpty()) {
      return "Check that the coordinators reach each other, and follow the reasons above.";
    }
    String servers = String.join(" ", listBlockingServers());
    return servers.isEmpty()
        ? "Start coordinator %s.".formatted(downCoordinators)
        : "Start coordinator %s, or %sthe servers %s. If none can return, run 'rowshard declare-lost %s%s'."
            .formatted(
                downCoordinators,
                awaitsWitness() ? "one of " : "",
                servers,
                awaitsWitness() ? "--machines-are-stopped " : "",
                servers);
  }
}
