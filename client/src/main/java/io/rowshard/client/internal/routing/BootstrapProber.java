package io.rowshard.client.internal.routing;

import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.health.MonitoredServer;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Finds the silent bootstrap servers concurrently, so that map requests need not try each. */
final class BootstrapProber {
  private final ClientContext context;
  private final ServerChannels channels;
  private final Map<Address, RpcChannel> probes = new LinkedHashMap<>();

  BootstrapProber(ClientContext context, ServerChannels channels) {
    this.context = context;
    this.channels = channels;
  }

  /** Probes the bootstrap servers that have not failed recently. */
  void startProbes(long timeoutNanos) {
    for (Address address : channels.listResponsiveBootstrapServers()) {
      if (!probes.containsKey(address)) {
        RpcChannel channel = channels.createChannel(address);
        probes.put(address, channel);
        context.counters().probeRequestCount.incrementAndGet();
        context
            .loop()
            .observe(
                channel.call(Methods.GET, MonitoredServer.PROBE, timeoutNanos),
                response -> finishProbe(channel, /* isSilent= */ false),
                failure -> finishProbe(channel, Locator.isSilent(channel, failure)));
      }
    }
  }

  void stopProbes() {
    List.copyOf(probes.values()).forEach(channel -> finishProbe(channel, /* isSilent= */ false));
  }

  private void finishProbe(RpcChannel channel, boolean isSilent) {
    if (probes.remove(channel.getAddress(), channel)) {
      channel.disconnect();
      if (isSilent) {
        channels.recordFetchFailure(channel.getAddress());
      }
    }
  }
}
