package io.rowshard.coordinator.service;

import static java.util.Objects.requireNonNull;

import io.rowshard.coordinator.Coordinator;
import io.rowshard.coordinator.health.FailureDetector;
import io.rowshard.coordinator.metadata.GroupCommitter;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.MetadataStore;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.proto.RegisterResponse;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the registration of a server that was not live only once a <em>witness</em> has stored
 * it: a live server that is already admitted, or all coordinators.
 *
 * <p>An election without all coordinators asks each server that is live in the candidate's
 * metadata. By induction over the admissions, one of those knows a later version whenever any
 * server has acted on one, so an old disk cannot win.
 */
public final class ServerAdmissions {
  private static final Logger LOG = LoggerFactory.getLogger(ServerAdmissions.class);
  private static final int MAX_LOGGED_SERVER_COUNT = 10;

  private record HeldResponse(
      Responder<RegisterResponse> responder, LongFunction<RegisterResponse> factory) {}

  /** The wait of one server whose registration is {@code unwitnessed}. */
  private static final class Admission {
    /** A committed version that includes the registration. */
    long version = Long.MAX_VALUE;

    @Nullable HeldResponse response;
  }

  private final Metadata metadata;
  private final GroupCommitter committer;
  private final MetadataStore.Term term;
  private final FailureDetector detector;
  private final Map<Server, Admission> admissions = new LinkedHashMap<>();

  /** The highest version that an admitted server has stored. */
  private long witnessedVersion;

  public ServerAdmissions(
      Metadata metadata,
      GroupCommitter committer,
      MetadataStore.Term term,
      FailureDetector detector) {
    this.metadata = metadata;
    this.committer = committer;
    this.term = term;
    this.detector = detector;
  }

  /** Continues the waits of earlier terms. */
  public void resumeAdmissions() {
    for (Server server : metadata.getServers()) {
      if (server.registration.getUnwitnessed()) {
        metadata.putServer(server.info.toBuilder()); // A change of the map answers every watch.
        awaitWitness(server);
      }
    }
  }

  /** Takes a server that has just become live. The first of a cluster needs no witness. */
  void startAdmission(Server server) {
    if (metadata.getClusterVersion().isEnabled(Feature.ADMISSION_WITNESS)
        && streamWitnesses().anyMatch(witness -> witness != server)) {
      metadata.putRegistration(server, server.registration.toBuilder().setUnwitnessed(true));
      awaitWitness(server);
    }
  }

  private void awaitWitness(Server server) {
    Admission admission = new Admission();
    admissions.put(server, admission);
    committer.runAfterCommit(
        () -> {
          admission.version = committer.getCommittedVersion();
          advanceAdmissions();
        });
  }

  /** Responds once {@code server} is admitted and that has committed. */
  void respondAfterAdmission(
      Server server,
      Responder<RegisterResponse> responder,
      LongFunction<RegisterResponse> factory) {
    Admission admission = admissions.get(server);
    if (admission == null) {
      committer.respondAfterCommit(responder, factory);
      return;
    }
    if (admission.response != null) {
      admission.response.responder().fail(Code.UNAVAILABLE, "a later Register replaced this one");
      LOG.warn(
          "Server {} waits for a witness; start every coordinator or one of the servers {}",
          server,
          streamWitnesses().limit(MAX_LOGGED_SERVER_COUNT).toList());
    }
    admission.response = new HeldResponse(responder, factory);
  }

  /** Takes the version that the server of an open log has stored durably. */
  public void recordStoredVersion(Server server, long version) {
    if (version > witnessedVersion && !server.registration.getUnwitnessed()) {
      witnessedVersion = version;
      advanceAdmissions();
    }
  }

  /** Admits the servers that have a witness, or can get none. Call this periodically. */
  public void advanceAdmissions() {
    for (Map.Entry<Server, Admission> entry : List.copyOf(admissions.entrySet())) {
      long version = entry.getValue().version;
      if (version <= witnessedVersion
          || term.listLaggingMembers(version - 1).isEmpty()
          || streamWitnesses().findAny().isEmpty()) {
        admitServer(entry.getKey());
      }
    }
  }

  /**
   * Returns the client addresses of the servers of which one must answer before any waiting server
   * is admitted, or none. If they are all among an operator's {@code stoppedServers}, the waits
   * end.
   */
  public List<String> updateWitnesses(List<String> stoppedServers) {
    if (admissions.isEmpty()) {
      return List.of();
    }
    List<String> witnesses =
        streamWitnesses().map(server -> server.info.getClientAddress()).toList();
    if (!stoppedServers.containsAll(witnesses)) {
      return witnesses;
    }
    LOG.warn("An operator admits the servers {} without a witness", admissions.keySet());
    List.copyOf(admissions.keySet()).forEach(this::admitServer);
    return List.of();
  }

  private Stream<Server> streamWitnesses() {
    return metadata.getServers().stream()
        .filter(
            server ->
                server.info.getLive()
                    && !server.info.getDeclaredLost()
                    && !server.registration.getUnwitnessed());
  }

  private void admitServer(Server server) {
    HeldResponse response = requireNonNull(admissions.remove(server)).response;
    metadata.putRegistration(server, server.registration.toBuilder().clearUnwitnessed());
    detector.recordRegistration(server); // It could send no heartbeat until now.
    committer.expediteBatch();
    if (response != null) {
      committer.respondAfterCommit(response.responder(), response.factory());
    }
  }

  public void close() {
    for (Admission admission : admissions.values()) {
      if (admission.response != null) {
        Coordinator.failAsStandby(admission.response.responder());
      }
    }
  }
}
