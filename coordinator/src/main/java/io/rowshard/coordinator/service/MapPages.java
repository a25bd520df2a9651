package io.rowshard.coordinator.service;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.cluster.RouteMoveCodec;
import io.rowshard.protocol.proto.MapUpdate;
import java.util.HashMap;
import java.util.Map;

/** Encodes each page of the cluster map once for all the servers that ask for it. */
final class MapPages {
  private static final int LARGE_PAGE_BYTES = 64 << 10;
  private static final long MAX_CACHE_BYTES = 32 << 20;
  private static final double MAX_CACHE_HEAP_SHARE = 0.03;
  private static final long LIFETIME_NANOS = SECONDS.toNanos(5);

  /** Concatenated protobuf encodings merge, so this suffix marks any page as complete. */
  private static final ByteString COMPLETE_SUFFIX =
      MapUpdate.newBuilder().setComplete(true).build().toByteString();

  /** An encoded {@link MapUpdate}. */
  record Page(ByteString encoding, boolean complete) {
    boolean isLarge() {
      return encoding.size() >= LARGE_PAGE_BYTES;
    }
  }

  private record Query(long sinceVersion, long maxRangeId) {}

  private record CachedPage(ByteString encoding, long version) {}

  private final ClusterMap map;
  private final long maxCacheBytes;
  private final Map<Query, CachedPage> pagesByQuery = new HashMap<>();
  private long cacheBytes;
  private long expiryNanos;

  MapPages(ClusterMap map, long heapBytes) {
    this.map = map;
    maxCacheBytes = Math.min(MAX_CACHE_BYTES, (long) (MAX_CACHE_HEAP_SHARE * heapBytes));
  }

  /** Returns a page that holds no entry, and tells the server to ask again. */
  static Page createEmptyPage(long sinceVersion) {
    return new Page(MapUpdate.newBuilder().setVersion(sinceVersion).build().toByteString(), false);
  }

  /** Returns a page that holds no entry, and completes the server's earlier ones. */
  static Page createLastPage(long sinceVersion) {
    return new Page(createEmptyPage(sinceVersion).encoding().concat(COMPLETE_SUFFIX), true);
  }

  /**
   * Returns the entries above {@code sinceVersion}. A large page outlives later changes of the map,
   * and is then served as an incomplete one: its successor replaces the entries that changed. See
   * {@link RouteMoveCodec#encodeMoves} for {@code maxRangeId}.
   */
  Page getPage(long sinceVersion, long maxRangeId) {
    Query query = new Query(sinceVersion, maxRangeId);
    CachedPage cached = pagesByQuery.get(query);
    if (cached == null
        || (cached.version() != map.getVersion() && cached.encoding().size() < LARGE_PAGE_BYTES)) {
      MapUpdate update =
          RouteMoveCodec.encodeMoves(map.getUpdate(sinceVersion, table -> true), maxRangeId);
      cached =
          new CachedPage(
              update.toBuilder().clearComplete().build().toByteString(), update.getVersion());
      if (cacheBytes > maxCacheBytes) {
        clearCache();
      }
      pagesByQuery.put(query, cached);
      cacheBytes += cached.encoding().size();
    }
    boolean complete = cached.version() == map.getVersion();
    return new Page(
        complete ? cached.encoding().concat(COMPLETE_SUFFIX) : cached.encoding(), complete);
  }

  void expirePages(long nowNanos) {
    if (nowNanos >= expiryNanos) {
      expiryNanos = nowNanos + LIFETIME_NANOS;
      clearCache();
    }
  }

  private void clearCache() {
    pagesByQuery.clear();
    cacheBytes = 0;
  }
}
