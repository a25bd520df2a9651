package io.rowshard.coordinator.zookeeper;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.metadata.MetadataKeys;
import io.rowshard.coordinator.metadata.MetadataStore;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import io.rowshard.runtime.TlsCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/**
 * Stores metadata in an embedded ZooKeeper ensemble. The coordinator whose member leads the
 * ensemble acquires the term, so there is one election and no session timeout to wait for.
 */
final class ZooKeeperStore implements MetadataStore, AutoCloseable {
  private final EventLoop loop;
  private final VersionSurvey survey;
  private final EmbeddedZooKeeper zooKeeper;
  private final GuardedQuorumPeer peer;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          new ThreadFactoryBuilder().setNameFormat("metadata-store").setDaemon(true).build());
  private volatile boolean closed;
  private volatile @Nullable ZooKeeperTerm currentTerm;
  private CompletableFuture<Void> leadership = new CompletableFuture<>();

  private interface BlockingCall<T> {
    T call() throws IOException, KeeperException, InterruptedException;
  }

  private ZooKeeperStore(CoordinatorConfig config, boolean secure, EventLoop loop, Network network)
      throws IOException {
    this.loop = loop;
    this.survey = new VersionSurvey(loop, network);
    this.peer = new GuardedQuorumPeer(survey::getEvidence, this::onPeerStateChanged);
    peer.setUncaughtExceptionHandler((thread, failure) -> loop.abort(failure));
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
    ZooKeeperStore store = new ZooKeeperStore(config, credentials != null, loop, network);
    store.zooKeeper.loadDatabase(directory, store::onLogFailure);
    List<Address> servers = store.listKnownServers();
    store.zooKeeper.start(directory);
    loop.execute(() -> store.survey.start(servers, () -> store.closed || store.peer.isVerified()));
    return store;
  }

  /** Returns the peer addresses of the servers that this member's disk knows to be in service. */
  private List<Address> listKnownServers() throws IOException {
    List<Address> addresses = new ArrayList<>();
    try {
      for (ByteString value :
          ZooKeeperSession.readEntries(peer.getDatabase(), MetadataKeys.SERVER).values()) {
        ServerInfo server = ServerInfo.parseFrom(value);
        if (server.getState() != ServerInfo.State.DECOMMISSIONED) {
          addresses.add(Address.parse(server.getPeerAddress()));
        }
      }
    } catch (KeeperException | InvalidProtocolBufferException e) {
      throw new IOException("cannot read the server list: " + e.getMessage(), e);
    }
    return addresses;
  }

  @VisibleForTesting
  EmbeddedZooKeeper getZooKeeper() {
    return zooKeeper;
  }

  /** Returns whether this member belongs to a quorum that has a leader. Thread-safe. */
  boolean isInQuorum() {
    return peer.isInQuorum();
  }

  private void onLogFailure(IOException failure) {
    if (!closed) { // Closing interrupts ZooKeeper's thread, which fails a sync in progress.
      loop.abort(failure);
    }
  }

  private void onPeerStateChanged() {
    if (closed) {
      return;
    }
    boolean leading = peer.isLeading();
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
        });
  }

  @Override
  public CompletableFuture<Activation> acquireTerm() {
    return leadership.thenCompose(unused -> submitCall(this::startTerm));
  }

  private Activation startTerm() throws IOException, KeeperException, InterruptedException {
    ZooKeeperTerm term = new ZooKeeperTerm(zooKeeper.openSession());
    currentTerm = term;
    try {
      // A loss of leadership before the assignment above ended no term.
      if (!peer.isLeading()) {
        throw new IOException("this member no longer leads the ensemble");
      }
      term.session.claimTerm();
      return new Activation(term, term.session.readVersion(), term.session.readAllEntries());
    } catch (IOException | KeeperException | InterruptedException e) {
      term.client.close();
      throw e;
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
          } catch (RuntimeException | Error e) {
            loop.execute(() -> future.completeExceptionally(e));
          }
        });
    return future;
  }

  @Override
  public void close() {
    closed = true;
    zooKeeper.close();
    ZooKeeperTerm term = currentTerm;
    if (term != null) {
      executor.execute(term::closeSession);
    }
    executor.shutdown();
  }

  private final class ZooKeeperTerm implements Term {
    final ZooKeeper client;
    final ZooKeeperSession session;
    final CompletableFuture<Void> endFuture = new CompletableFuture<>();

    ZooKeeperTerm(ZooKeeper client) {
      this.client = client;
      this.session =
          new ZooKeeperSession(client, peer.getDatabase(), EmbeddedZooKeeper.MAX_REQUEST_BYTES / 2);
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
      return peer.listMissingFollowerIds().stream().map(id -> Math.toIntExact(id - 1)).toList();
    }

    @Override
    public void close() {
      if (!closed) {
        executor.execute(this::closeSession);
      }
    }

    void closeSession() {
      try {
        client.close();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
