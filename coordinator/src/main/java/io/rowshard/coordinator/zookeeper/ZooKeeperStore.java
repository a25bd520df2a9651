package io.rowshard.coordinator.zookeeper;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.ByteString;
import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.metadata.MetadataKeys;
import io.rowshard.coordinator.metadata.MetadataStore;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import io.rowshard.protocol.proto.ClusterRecord;
import io.rowshard.protocol.proto.ElectionStatus;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import io.rowshard.runtime.TlsCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores metadata in an embedded ZooKeeper ensemble. The coordinator whose member leads the
 * ensemble acquires the term, so there is one election and no session timeout to wait for.
 */
final class ZooKeeperStore implements MetadataStore, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperStore.class);

  /** The limit on one follower's unsent proposals, which is at most an eighth of the heap. */
  private static final int MAX_QUEUED_TRANSACTION_COUNT = 32;

  private final EventLoop loop;
  private final int transactionBytes;
  private final EmbeddedZooKeeper zooKeeper;
  private final GuardedQuorumPeer peer;
  private final ReportedVersions reportedVersions;
  private final CoordinatorReports reports;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          new ThreadFactoryBuilder().setNameFormat("metadata-store").setDaemon(true).build());
  private volatile boolean closed;
  private volatile @Nullable ZooKeeperTerm currentTerm;
  private CompletableFuture<Void> leadership = new CompletableFuture<>();
  private @Nullable ReplicaListener replicaListener;

  private interface BlockingCall<T> {
    T call() throws IOException, KeeperException, InterruptedException;
  }

  private ZooKeeperStore(
      CoordinatorConfig config, Path directory, boolean secure, EventLoop loop, Network network)
      throws IOException {
    this.loop = loop;
    this.transactionBytes = config.getTransactionBytes();
    this.reportedVersions = new ReportedVersions(config.serverRetryCycleNanos());
    this.reports = new CoordinatorReports(config.coordinators().size(), loop::getMonotonicNanos);
    VerifiedDatabase database =
        new VerifiedDatabase(
            new DurableSnapLog(directory, this::onFatalFailure),
            this::onSnapshotSent,
            this::onDatabaseCleared);
    this.peer =
        new GuardedQuorumPeer(
            database,
            reportedVersions,
            reports,
            (long) MAX_QUEUED_TRANSACTION_COUNT * transactionBytes,
            loop,
            network,
            this::onPeerStateChanged,
            this::onFatalFailure);
    peer.setUncaughtExceptionHandler((thread, failure) -> onFatalFailure(failure));
    this.zooKeeper = new EmbeddedZooKeeper(peer, config, secure);
  }

  /** Loads the database in {@code directory} and joins the ensemble. Not for the event loop. */
  static ZooKeeperStore start(
      CoordinatorConfig config,
      Path directory,
      @Nullable TlsCredentials credentials,
      EventLoop loop,
      Network network)
      throws IOException {
    EmbeddedZooKeeper.configureLibrary(credentials);
    ZooKeeperStore store =
        new ZooKeeperStore(config, directory, credentials != null, loop, network);
    store.peer.loadDatabase();
    store.reportedVersions.restartPeriod();
    store.zooKeeper.start();
    return store;
  }

  @VisibleForTesting
  EmbeddedZooKeeper getZooKeeper() {
    return zooKeeper;
  }

  CoordinatorReports getReports() {
    return reports;
  }

  /** Returns whether this member belongs to a quorum that has a leader. Thread-safe. */
  boolean isInQuorum() {
    return peer.isInQuorum();
  }

  /** Causes an election in which this member ranks last among those with the same zxid. */
  void resignAsIsolated(String reason) {
    LOG.warn("Resigning: {}", reason);
    peer.resignAsIsolated();
  }

  private void onFatalFailure(Throwable failure) {
    if (!closed) { // ZooKeeper closes its log while its threads may still use it.
      loop.abort(failure);
    }
  }

  /** A follower refuses a damaged snapshot, and can join only after this member has resigned. */
  private void onSnapshotSent() {
    loop.execute(
        () -> {
          ZooKeeperTerm term = currentTerm;
          if (term != null && !term.endFuture.isDone()) {
            loop.observe(
                submitCall(term.session::verifyDatabase),
                unused -> {},
                failure -> term.endFuture.complete(null));
          }
        });
  }

  private void onPeerStateChanged() {
    if (closed) {
      return;
    }
    boolean leading = peer.isLeading();
    ServerState state = peer.getPeerState();
    loop.execute(
        () -> {
          if (leading) {
            leadership.complete(null);
            return;
          }
          if (leadership.isDone()) {
            leadership = new CompletableFuture<>();
          }
          ZooKeeperTerm term = currentTerm;
          if (term != null) {
            term.endFuture.complete(null);
          }
          if (state == ServerState.LOOKING && replicaListener != null) {
            replicaListener.onElectionStart();
          }
        });
  }

  private void onDatabaseCleared() {
    if (closed) {
      return;
    }
    loop.execute(
        () -> {
          if (replicaListener != null) {
            replicaListener.onReplicaDiscarded();
          }
        });
  }

  @Override
  public void setReplicaListener(ReplicaListener listener) {
    replicaListener = listener;
  }

  @Override
  public Map<String, ByteString> readLocalEntries() {
    return peer.getDatabase().readEntries();
  }

  @Override
  public void reportServerVersion(String clusterId, long version) {
    if (reportedVersions.addVersion(clusterId, version)) {
      endTermIfStale();
    }
  }

  @Override
  public ElectionStatus updateElection(List<String> lostServers) {
    return peer.updateElection(lostServers).toBuilder()
        .addAllReachableVoters(reports.listReachableVoters())
        .build();
  }

  /** Resigning lets a member that has the version win, and {@link ElectionRules} bars this one. */
  private void endTermIfStale() {
    ZooKeeperTerm term = currentTerm;
    if (term == null || term.endFuture.isDone()) {
      return;
    }
    for (long version : reportedVersions.listVersions(term.clusterId)) {
      if (!term.session.getHistory().containsVersion(version)) {
        LOG.warn(
            "Resigning: the metadata lacks metadata_version={}, on which a server has acted",
            version);
        peer.resignLeadership();
        term.endFuture.complete(null);
        return;
      }
    }
  }

  @Override
  public CompletableFuture<Activation> acquireTerm() {
    return leadership
        .thenCompose(unused -> submitCall(this::startTerm))
        .thenApply(
            activation -> {
              endTermIfStale();
              return activation;
            });
  }

  private Activation startTerm() throws IOException, KeeperException, InterruptedException {
    ZooKeeper client = zooKeeper.openSession();
    try {
      checkLeadership();
      ZooKeeperSession session =
          ZooKeeperSession.claimTerm(client, peer.getDatabase()::getMetadataTree, transactionBytes);
      Map<String, ByteString> entries =
          session.recoverEntries(peer.getDatabase().takeVerification());
      ClusterRecord cluster =
          ClusterRecord.parseFrom(entries.getOrDefault(MetadataKeys.CLUSTER, ByteString.EMPTY));
      ZooKeeperTerm term = new ZooKeeperTerm(client, session, cluster.getClusterId());
      currentTerm = term;
      checkLeadership(); // A loss of leadership before the assignment above ended no term.
      return new Activation(term, session.getStartVersion(), entries);
    } catch (IOException | KeeperException | InterruptedException | RuntimeException e) {
      client.close();
      throw e;
    }
  }

  private void checkLeadership() throws IOException {
    if (!peer.isLeading()) {
      throw new IOException("this member no longer leads the ensemble");
    }
  }

  /** Runs {@code call} on the store's thread, and completes the future on the event loop. */
  private <T> CompletableFuture<T> submitCall(BlockingCall<T> call) {
    CompletableFuture<T> future = new CompletableFuture<>();
    if (closed) {
      return future;
    }
    executor.execute(
        () -> {
          try {
            T result = call.call();
            loop.execute(() -> future.complete(result));
          } catch (IOException | KeeperException | InterruptedException e) {
            loop.execute(() -> future.completeExceptionally(new IOException(e.getMessage(), e)));
          } catch (DamagedMetadataException e) {
            peer.resignLeadership();
            loop.execute(() -> future.completeExceptionally(new IOException(e.getMessage(), e)));
          } catch (RuntimeException | Error e) {
            loop.execute(() -> future.completeExceptionally(e));
          }
        });
    return future;
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    zooKeeper.close();
    executor.execute(
        () -> {
          ZooKeeperTerm term = currentTerm;
          if (term != null) {
            term.closeSession();
          }
        });
    executor.shutdown();
  }

  private final class ZooKeeperTerm implements Term {
    final ZooKeeper client;
    final ZooKeeperSession session;
    final String clusterId;
    final CompletableFuture<Void> endFuture = new CompletableFuture<>();

    ZooKeeperTerm(ZooKeeper client, ZooKeeperSession session, String clusterId) {
      this.client = client;
      this.session = session;
      this.clusterId = clusterId;
    }

    @Override
    public CompletableFuture<Long> commit(List<Write> writes) {
      return submitCall(() -> session.commit(writes));
    }

    @Override
    public CompletableFuture<Void> getEndFuture() {
      return endFuture;
    }

    @Override
    public List<Integer> listMissingMembers() {
      return listLaggingMembers(-1);
    }

    @Override
    public List<Integer> listLaggingMembers(long version) {
      return peer.listLaggingMemberIds(version).stream()
          .map(id -> Math.toIntExact(id - 1))
          .toList();
    }

    @Override
    public int getMaxClusterVersion(int index) {
      return peer.getMaxClusterVersion(index + 1);
    }

    @Override
    public void close() {
      if (!closed) {
        executor.execute(this::closeSession);
      }
    }

    void closeSession() {
      if (equals(currentTerm)) {
        currentTerm = null; // The session would retain a database that a snapshot has replaced.
      }
      try {
        client.close();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
