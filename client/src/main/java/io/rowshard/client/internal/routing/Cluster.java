package io.rowshard.client.internal.routing;

import io.rowshard.client.internal.ClientContext;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.Network;
import java.util.List;

/** One client's view of the cluster, shared by its writes, reads and administrative calls. */
public record Cluster(
    LocationCache cache, ServerChannels channels, ClusterClock clock, Locator locator) {

  public static Cluster create(
      ClientContext context, Network network, List<Address> bootstrapServers) {
    LocationCache cache = new LocationCache();
    ServerChannels channels = new ServerChannels(context.loop(), network, bootstrapServers, cache);
    ClusterClock clock = new ClusterClock(context.loop());
    return new Cluster(cache, channels, clock, new Locator(context, cache, channels, clock));
  }
}
