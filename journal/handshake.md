# Keeping clusters apart

## Problem

Table, range, log and file IDs start at 1 in every cluster, and only three calls carried a cluster ID. A client that outlived its cluster
wrote into another table of the new one. A server on another cluster's directory was refused by the coordinators, but answered fences and
reads on its peer port, and recovery then stored its rows for good.

## Options

| Option | Result |
|---|---|
| A cluster ID in each request | The existing way. Each new call can forget it, which is how the fault arose. |
| A handshake that the caller waits for | One more round trip for each probe, and a paused server would look like one that was never reached. Not built. |
| A handshake that requests follow at once (chosen) | No round trip. The receiver judges it before the first request, because frames are ordered. |

It is a `Network` decorator, like TLS, so no caller changed, and a component that bypasses it reaches nobody. The three ID fields are gone.

## Traps

- A new client opens two connections before it knows its cluster. One answers with a map, and a write leaves on the other, which was admitted
  with an empty ID. So a process repeats its handshake on all connections when it learns its cluster.
- A new client would join the cluster of a server on a foreign directory, if that one answered first. So the client port opens only after
  registration. The peer port must open earlier, since restarted coordinators need the servers' metadata versions before they can elect anyone.
- An `identity` file with no valid block counted as a new disk, which let any cluster adopt the replicas beside it.
- Closing a socket with unread requests resets it, and the caller may never read the reason. The receiver discards them and lets the caller close.
- One misconfigured address must not fail rows that a failover will save, so at first a mismatch was retried until the deadline: 30 s for each
  call to a re-created cluster. Now calls fail once most bootstrap servers mismatch and every live server has failed in the last 10 s. If many
  known addresses are silent instead, that condition may never hold, and the error at the deadline names the cause.
