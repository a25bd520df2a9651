package io.rowshard.server;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufAllocator;
import io.rowshard.protocol.FeatureGate;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.config.ClusterSettings;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.SegmentService;
import io.rowshard.server.admission.Admission;
import io.rowshard.server.admission.Quotas;
import io.rowshard.server.backup.TransferLimiter;
import io.rowshard.server.cluster.CoordinatorClient;
import io.rowshard.server.cluster.IdentityFile;
import io.rowshard.server.cluster.ServerClock;
import io.rowshard.server.load.LoadMonitor;
import io.rowshard.server.write.WriteCall;
import io.rowshard.storage.StorageEngine;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;

/**
 * The parts of a server that live as long as its process. Only the classes that construct others
 * take this record.
 */
public record ServerContext(
    ServerConfig config,
    AtomicReference<ClusterSettings> clusterSettings,
    EventLoop loop,
    ServerClock clock,
    ByteBufAllocator allocator,
    ClusterNetwork network,
    ClusterMap map,
    SegmentService segments,
    StorageEngine engine,
    CoordinatorClient coordinator,
    IdentityFile identity,
    LongSupplier certificateExpiryMillis,
    Admission admission,
    Quotas quotas,
    TransferLimiter transferLimiter,
    ServerMetrics metrics,
    LoadMonitor loadMonitor) {

  /**
   * Returns the features that this server may produce. The gate is thread-safe and stays current.
   */
  public FeatureGate getFeatures() {
    return feature -> identity.getClusterVersion().isEnabled(feature);
  }

  /** Returns {@link #config}, overridden by the cluster's current settings. */
  public ServerConfig getCurrentConfig() {
    return config.applySettings(requireNonNull(clusterSettings.get()));
  }

  public WriteCall.Factory createWriteCallFactory() {
    return new WriteCall.Factory(
        loop,
        clock::getTimeMillis,
        map,
        admission,
        metrics,
        loadMonitor,
        config.groupIntervalNanos());
  }
}
