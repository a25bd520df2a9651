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

## The wrong node of the right cluster

Two servers restarted with each other's IP address. A client's cached DNS answers led it to the wrong ones, which refused its rows as another owner's.
The connections stayed healthy, so they were never opened again, and 40% of the writes failed for good.

| Option | Result |
|---|---|
| Name the server ID | A coordinator has none, a server learns its own only at registration, and every caller would have to pass one. Not built. |
| Each end names itself, and the caller compares | The wrong node would have served the requests that follow the handshake. Not built. |
| The caller names the address that it dialed, and the receiver decides (chosen) | No caller changed. Only bootstrap addresses are exempt, until the map lists them. |

The failure counts as unreachable and not as refused, because a refusal evicts a server at once. Coordinators at first refused only each other's addresses, since
the manual never required one spelling of `coordinators` on all nodes. That missed callers with other names, and callers of a server with the same port number. The manual does require
one order, so the caller also sends the position. The address still decides where the coordinator knows it, so a server that only has another order keeps working.

ZooKeeper attributes a vote to the member that it dialed, so one member's vote could count twice. Each election message already named its sender, which is now
compared. The quorum protocol names no leader, but each leader proposes epochs from its own residue classes, so a follower checks the epoch. Neither needed a new field.

A library cannot change the JVM's DNS cache, so a default client still waited 25 s in the swap. In another run, where one server got an unused address, 48 of 99,070 writes failed. A resolver of our own would ignore
the system's name service settings. So the map has the source address of each server's registration, which the handshake makes safe to try. In a single run of the second case,
the slowest write fell from 29.8 s to 3.8 s, most of which is the timeout at the silent old address.

That address can be useless to clients, as behind NAT or on a second network, and an attempt there can cost a timeout. So a client uses it only after it has changed, tries the name first,
and discards it once the name works. A cluster whose addresses are stable never uses it.

## Port probes

ZooKeeper logged a stack trace for each probe of the quorum port, counted idle probes as connected followers, took `GET /hea` for a member ID, and let 20 idle probes
fill the pool that opens election connections. Turning its loggers off would have fixed only the first. `CallerFilter` reads the first bytes on the connection's own thread,
and ZooKeeper sees only other members. It first expected election protocol 1, and no quorum formed: an embedded member sends 2.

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

## Rules and figures of release 0.3.0

The caller also names the node that it expects, by that node's advertised address. Any other node discards every request and answers with its own
address. The caller then closes the connection, treats the expected node as unreachable, and resolves the name again for its next attempt.
A handshake that names no node is accepted. A client sends one to a bootstrap address, until the map lists that address as a server's.
For a coordinator, the caller adds that address's position in its `coordinators` setting. The position decides if the coordinator's own setting lacks the address.

From cluster version 2, the map has the IP address from which each server registered. After that changes, a client's failing connections alternate between the server's name
and that address, until the name works.

### Changing IP addresses

A node may restart with another IP address if it keeps its host name. A connection that an outdated DNS record leads to another node is refused, and is opened again.
Nodes cache DNS answers for one second. A client's JVM caches them for 30 s by default, so while the name fails, the client also tries the IP address from which the server has joined.
That needs a [finalized](../../../docs/operations/upgrade.md) cluster, a client of 0.3.0 or later that was connected before the change, and a route to that address. Otherwise requests to the server can wait for the cache and time out, so start the application with `-Dsun.net.inetaddr.ttl=1`.
