package io.rowshard.client.internal.routing;

import static java.util.Objects.requireNonNullElse;

import com.google.common.math.LongMath;
import io.rowshard.client.KeyHistory;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.protocol.cluster.TableExpiry;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.Network;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One client's view of the cluster, shared by its writes, reads and administrative calls. */
public record Cluster(
    LocationCache cache,
    ServerChannels channels,
    ClusterClock clock,
    Locator locator,
    FirstTableIds firstTableIds) {

  public static Cluster create(
      ClientContext context,
      Network network,
      List<Address> bootstrapServers,
      @Nullable String impersonatedClient) {
    return create(
        context,
        network,
        bootstrapServers,
        impersonatedClient,
        "",
        new ClusterClock(context.loop()),
        new FirstTableIds());
  }

  /**
   * Returns a view of the same cluster that shares only the first table IDs and the clock, whose
   * deadlines never fall. It also bootstraps from the known servers, since those in {@code
   * bootstrapServers} may be gone.
   */
  public Cluster recreate(
      ClientContext context,
      Network network,
      List<Address> bootstrapServers,
      @Nullable String impersonatedClient) {
    List<Address> servers =
        Stream.concat(bootstrapServers.stream(), channels.getKnownServers().stream())
            .distinct()
            .toList();
    return create(
        context,
        network,
        servers,
        impersonatedClient,
        channels.getClusterId(),
        clock,
        firstTableIds);
  }

  private static Cluster create(
      ClientContext context,
      Network network,
      List<Address> bootstrapServers,
      @Nullable String impersonatedClient,
      String clusterId,
      ClusterClock clock,
      FirstTableIds firstTableIds) {
    ClusterNetwork clusterNetwork = ClusterNetwork.createForClient(network);
    if (impersonatedClient != null) {
      clusterNetwork.impersonateClient(impersonatedClient);
    }
    clusterNetwork.joinCluster(clusterId);
    clusterNetwork.addAliases(bootstrapServers);
    LocationCache cache = new LocationCache(clusterNetwork::setFallbackHost);
    ServerChannels channels =
        new ServerChannels(context.loop(), clusterNetwork, bootstrapServers, cache);
    return new Cluster(
        cache, channels, clock, new Locator(context, cache, channels, clock), firstTableIds);
  }

  /** Returns the key history of {@code table} by the cached map, or that of a default table. */
  public KeyHistory computeKeyHistory(String table) {
    TableInfo info = requireNonNullElse(cache.getTable(table), TableInfo.getDefaultInstance());
    return new KeyHistory(
        info.getTableId(),
        TableExpiry.getKeyRetentionMillis(info),
        Math.min(
            clock.computeAgeMillis(info.getKeysExpiredBeforeMillis()) / 4 * 3,
            // The margin errs towards the retry of a write that has followed the creation at once.
            LongMath.saturatedAdd(
                clock.computeAgeMillis(info.getCreatedMillis()),
                ClusterClock.DEADLINE_MARGIN_MILLIS)));
  }
}
