package io.rowshard.server.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.cluster.RouteMoveCodec;
import io.rowshard.protocol.proto.FetchMapRequest;
import io.rowshard.protocol.proto.FetchMapResponse;
import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import io.rowshard.segment.SegmentService;
import io.rowshard.server.ServerMetrics;
import io.rowshard.server.cluster.IdentityFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assembles updates of the cluster map from the pages of coordinators and of the servers that they
 * refer to.
 *
 * <p>A page omits the entries that its source has replaced by later ones. So pages are applied only
 * with a complete one from a coordinator that is at least as recent as all their sources. The
 * metadata version of each source is stored before the next watch, and an older coordinator does
 * not answer that.
 */
final class MapReceiver {
  private static final Logger LOG = LoggerFactory.getLogger(MapReceiver.class);
  private static final long PAGE_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private final EventLoop loop;
  private final ClusterMap map;
  private final SegmentService segments;
  private final IdentityFile identity;
  private final ServerMetrics metrics;
  private final Network network;
  private final Runnable onMapChanged;

  /** Concatenated encodings merge, and take a fifth of the heap of decoded pages. */
  private ByteString pendingPages = ByteString.EMPTY;

  private long pendingVersion;
  private boolean hasFetchFailed;

  MapReceiver(
      EventLoop loop,
      ClusterMap map,
      SegmentService segments,
      IdentityFile identity,
      ServerMetrics metrics,
      Network network,
      Runnable onMapChanged) {
    this.loop = loop;
    this.map = map;
    this.segments = segments;
    this.identity = identity;
    this.metrics = metrics;
    this.network = network;
    this.onMapChanged = onMapChanged;
  }

  /** Returns the version above which entries are missing. */
  long getReceivedVersion() {
    return Math.max(map.getVersion(), pendingVersion);
  }

  boolean hasPendingPages() {
    return !pendingPages.isEmpty();
  }

  /** After a peer has failed, the coordinator must send the rest of the update itself. */
  boolean acceptsReferral() {
    return !hasFetchFailed;
  }

  void addCoordinatorPage(MapUpdate encodedPage) {
    MapUpdate page = RouteMoveCodec.decodeMoves(encodedPage, map);
    if (!page.getComplete()) {
      addPendingPage(page);
      return;
    }
    MapUpdate update = hasPendingPages() ? mergePages(page) : page;
    pendingPages = ByteString.EMPTY;
    hasFetchFailed = false;
    if (update.getVersion() > map.getVersion()) {
      map.apply(update);
      if (update.getServersCount() > 0) {
        segments.onServersChanged();
      }
      onMapChanged.run();
    }
  }

  /**
   * Fetches what a server has, on a connection that no log append shares, then runs {@code next}.
   */
  void fetchFromPeer(Address peer, Runnable next) {
    RpcChannel channel = new RpcChannel(loop, network, peer);
    fetchPage(
        channel,
        () -> {
          channel.disconnect();
          next.run();
        });
  }

  private void fetchPage(RpcChannel channel, Runnable next) {
    FetchMapRequest request = FetchMapRequest.newBuilder().setVersion(getReceivedVersion()).build();

    loop.observe(
        channel.call(Methods.FETCH_MAP, request, PAGE_TIMEOUT_NANOS),
        response -> handlePeerPage(channel, response, next),
        failure -> {
          LOG.info("Cannot fetch the map from {}: {}", channel.getAddress(), failure.getMessage());
          hasFetchFailed = true;
          next.run();
        });
  }

  private void handlePeerPage(RpcChannel channel, FetchMapResponse response, Runnable next) {
    metrics.peerMapPages.increment();
    addPendingPage(response.getMap());
    identity.storeVersion(
        response.getMetadataVersion(),
        response.getMap().getComplete() ? next : () -> fetchPage(channel, next));
  }

  private void addPendingPage(MapUpdate page) {
    if (page.getVersion() > getReceivedVersion()) {
      pendingPages = pendingPages.concat(page.toByteString());
      pendingVersion = page.getVersion();
    }
  }

  private MapUpdate mergePages(MapUpdate lastPage) {
    try {
      return MapUpdate.newBuilder().mergeFrom(pendingPages).mergeFrom(lastPage).build();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a page that this process encoded is malformed", e);
    }
  }
}
