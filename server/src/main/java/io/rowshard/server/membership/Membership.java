package io.rowshard.server.membership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.config.ClusterSettings;
import io.rowshard.protocol.proto.AssignmentList;
import io.rowshard.protocol.proto.HeartbeatResponse;
import io.rowshard.protocol.proto.RegisterRequest;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.WatchRequest;
import io.rowshard.protocol.proto.WatchResponse;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.runtime.Address;
import io.rowshard.server.ServerConfig;
import io.rowshard.server.ServerContext;
import io.rowshard.server.cluster.DirectoryOwner;
import io.rowshard.server.cluster.HeartbeatSender;
import io.rowshard.server.cluster.IdentityFile;
import io.rowshard.server.lifecycle.RangeHost;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the server in the cluster. It registers a log, follows the map and that log's assignments,
 * and starts again with a new log whenever the current one is closed.
 */
public final class Membership {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final int WATCH_WAIT_MILLIS = 10_000;

  /** A new log always has an update, so this bounds only the wait for a source of the map. */
  private static final int JOIN_WAIT_MILLIS = 1_000;

  private final ServerContext context;
  private final ClusterNetwork network;
  private final DirectoryOwner directoryOwner;
  private final Function<HeartbeatSender.ResponseHandler, HeartbeatSender> senderFactory;
  private final long incarnation;
  private final Runnable onMapChanged;
  private final Runnable onLogClosed;
  private final CompletableFuture<Void> firstRegistration = new CompletableFuture<>();
  private Runnable rangeListener = () -> {};
  private @Nullable Registration registration;
  private volatile @Nullable RangeHost host;

  /** The current log's latest assignments, while they wait for the cluster time. */
  private @Nullable AssignmentList pendingAssignments;

  public Membership(
      ServerContext context,
      ClusterNetwork network,
      DirectoryOwner directoryOwner,
      Function<HeartbeatSender.ResponseHandler, HeartbeatSender> senderFactory,
      long incarnation,
      Runnable onMapChanged,
      Runnable onLogClosed) {
    this.context = context;
    this.network = network;
    this.directoryOwner = directoryOwner;
    this.senderFactory = senderFactory;
    this.incarnation = incarnation;
    this.onMapChanged = onMapChanged;
    this.onLogClosed = onLogClosed;

    context.loop().observe(context.clock().awaitTime(), unused -> applyPendingAssignments());
  }

  private void applyPendingAssignments() {
    AssignmentList assignments = pendingAssignments;
    if (assignments != null && context.clock().isSet()) {
      pendingAssignments = null;
      context.clock().advanceExpiryTime(assignments.getExpiryTimeMillis());
      requireNonNull(host).applyAssignments(assignments);
      rangeListener.run();
    }
  }

  /**
   * Completes once the coordinators have confirmed that this directory belongs to their cluster.
   */
  public CompletableFuture<Void> getFirstRegistration() {
    return firstRegistration;
  }

  /**
   * Sets the task that runs after a change of the map, the assignments or a range's availability.
   */
  public void setRangeListener(Runnable rangeListener) {
    this.rangeListener = rangeListener;
  }

  private void handleMapChange() {
    RangeHost currentHost = host;
    if (currentHost != null) {
      currentHost.sampleClusterState();
    }
    onMapChanged.run();
    rangeListener.run();
  }

  /** Returns the ranges of the current log, or null between logs. */
  public @Nullable RangeHost getHost() {
    return host;
  }

  public void register() {
    // The previous log acknowledges nothing more, and the next one cannot be closed before now.
    context.segments().renewLease(context.loop().getMonotonicNanos());
    ServerConfig config = context.config();
    IdentityFile identity = context.identity();
    RegisterRequest.Builder request =
        RegisterRequest.newBuilder()
            .setServer(
                ServerInfo.newBuilder()
                    .setClientAddress(config.clientAddress().toString())
                    .setPeerAddress(config.peerAddress().toString())
                    .setMachine(config.machine())
                    .setRack(config.rack())
                    .setRangeMemoryBytes(config.rangeMemoryBytes())
                    .setBorrowableMemoryBytes(config.getBorrowableMemoryBytes())
                    .setDiskFull(context.segments().getDiskStatus().full())
                    .setMaxClusterVersion(ClusterVersion.LATEST.getNumber())
                    .setIncarnation(incarnation))
            .addAllDirectoryOwnerIds(directoryOwner.listOwnerIds())
            .setToken(context.loop().getRandom().nextLong());
    context
        .coordinator()
        .callUntilAnswered(
            Methods.REGISTER,
            () -> request.setHighestMetadataVersion(identity.getMetadataVersion()).build(),
            /* waitNanos= */ 0,
            () -> true,
            response -> {
              identity.setClusterId(response.getClusterId());
              network.joinCluster(response.getClusterId());
              firstRegistration.complete(null);
              identity.storeVersion(
                  response.getMetadataVersion(),
                  () -> {
                    registration = new Registration(response.getServerId(), response.getLogId());
                    registration.start();
                  });
            });
  }

  /** The period during which one log is open. */
  private final class Registration {
    private final int serverId;
    private final int logId;
    private final MapReceiver mapReceiver =
        new MapReceiver(
            context.loop(),
            context.map(),
            context.segments(),
            context.identity(),
            context.metrics(),
            network,
            Membership.this::handleMapChange);
    private final HeartbeatSender heartbeats = senderFactory.apply(this::applyHeartbeatResponse);
    private long assignmentTag;

    Registration(int serverId, int logId) {
      this.serverId = serverId;
      this.logId = logId;
    }

    private boolean isCurrent() {
      return registration == this;
    }

    void start() {
      heartbeats.start(logId, context.segments().getDiskStatus().full());
      watchCoordinator();
    }

    private void applyHeartbeatResponse(HeartbeatResponse response, long roundTripNanos) {
      RangeHost currentHost = host;
      if (response.getLogClosed()) {
        handleLogClosed();
        return;
      }
      context
          .segments()
          .renewLease(
              response.hasLeaseStartNanos()
                  ? response.getLeaseStartNanos()
                  : context.loop().getMonotonicNanos() - roundTripNanos);
      context.engine().getPositions().advanceTick(response.getTick(), response.getTickTermId());
      if (currentHost != null) {
        currentHost.getHeartbeater().handleResponse(response, roundTripNanos);
      }
    }

    private void watchCoordinator() {
      if (!isCurrent()) {
        return;
      }
      WatchRequest.Builder request =
          WatchRequest.newBuilder()
              .setLogId(logId)
              .setMapVersion(mapReceiver.getReceivedVersion())
              .setPendingMap(mapReceiver.hasPendingPages())
              .setAcceptsReferral(mapReceiver.acceptsReferral())
              .setMaxRangeId(context.map().getMaxRangeId())
              .setAssignmentTag(assignmentTag)
              .setTickTermId(context.engine().getPositions().getTerms().getLastTermId())
              .setWaitMillis(host == null ? JOIN_WAIT_MILLIS : WATCH_WAIT_MILLIS);
      long waitNanos = MILLISECONDS.toNanos(request.getWaitMillis());
      context
          .coordinator()
          .callUntilAnswered(
              Methods.WATCH,
              () ->
                  request.setHighestMetadataVersion(context.identity().getDurableVersion()).build(),
              waitNanos,
              this::isCurrent,
              this::storeWatchResponse);
    }

    private void storeWatchResponse(WatchResponse response) {
      IdentityFile identity = context.identity();
      // A version's features need its migrations, so both take effect in one step of the loop.
      if (isCurrent() && response.getMap().getComplete()) {
        identity.raiseClusterVersion(ClusterVersion.fromNumber(response.getClusterVersion()));
      }
      identity.storeVersion(response.getMetadataVersion(), () -> applyWatchResponse(response));
    }

    private void applyWatchResponse(WatchResponse response) {
      if (!isCurrent()) {
        return;
      }
      context.clusterSettings().set(new ClusterSettings(response.getSettingsMap()));
      // The tick precedes the streams and the assignments whose positions it must exceed.
      context.engine().getPositions().advanceTick(response.getTick(), response.getTickTermsList());
      mapReceiver.addCoordinatorPage(response.getMap());
      if (response.getLogClosed()) {
        handleLogClosed();
        return;
      }
      if (response.getMap().getComplete()) {
        if (context.getFeatures().isEnabled(Feature.DIRECTORY_OWNER)) {
          directoryOwner.markDirectory(serverId);
        }
        if (host == null) {
          LOG.info("Serving as server {} with log {}", serverId, logId);
          host =
              new RangeHost(
                  context, serverId, logId, heartbeats, rangeListener, this::handleLogClosed);
        }
        if (response.hasAssignments()) {
          assignmentTag = response.getAssignments().getTag();
          pendingAssignments = response.getAssignments();
          applyPendingAssignments();
        }
      }
      if (response.getMapSource().isEmpty()) {
        watchCoordinator();
      } else {
        mapReceiver.fetchFromPeer(Address.parse(response.getMapSource()), this::watchCoordinator);
      }
    }

    private void handleLogClosed() {
      if (!isCurrent()) {
        return;
      }
      LOG.warn("Log {} is closed; dropping every range and registering again", logId);
      context.metrics().closedLogs.increment();
      registration = null;
      heartbeats.close();
      pendingAssignments = null;
      RangeHost closedHost = host;
      host = null;
      if (closedHost != null) {
        closedHost.close();
      }
      onLogClosed.run();
      // A live server attracts ranges and replicas, so one with a failed disk must stay out.
      context.identity().verifyWritable(Membership.this::register);
    }
  }
}
