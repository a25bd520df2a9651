# The fault proxy let an unidentified caller cross a partition

**Found by** the first run of all fault scenarios in CI, at a load average near 200. `ISOLATE_SERVER` and `ISOLATE_SERVER_WITH_CLIENTS` waited three minutes for an eviction that never came. Both passed on a quieter machine.

**Cause.** The proxy names a caller by looking its socket up in `/proc`, which took over a second under that load. A heartbeat times out after 750 ms, so its connection was closed by then, and got an empty name.
No partition matched that name, so the proxy delivered the held bytes. The coordinator thus probably kept receiving late heartbeats of the isolated server.

**A wrong guess.** One lasting connection without a name would look the same. With that forced for one connection of each server to each coordinator, the scenario passed.

**Reproduction.** With a delay of 1.3 s in each lookup, the scenario hung as in CI.

**Fix.** A connection of an unidentified caller counts as impaired. That caller has closed it, so no healthy link is affected. `FaultProxyTest` checks this.

**Not examined.** A real network that delivers only such late heartbeats might keep a server from being evicted too.
