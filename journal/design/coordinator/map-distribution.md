# Sending a large map update to every server

## Problem

Every server serves the whole map to clients, so it must receive every route. The coordinator sent them all itself: servers times
ranges, which grows with the square of the fleet. Simulated, that was 454 MiB for creating the tables of 300 servers, 920 MiB for
their restart, and 5,120 MiB for creating those of 1,000.

## Options

| Option | Why not, or why |
|---|---|
| Compress the pages | A constant factor. Not built. |
| Give each server only a part of the map | Then not every server could answer a location request, and spreading those is what contains a failover. |
| A fixed tree of servers | A dead inner node delays its subtree, just when a failover needs the update. |
| Refer a server to a peer if its page is large | Misses half of a restart, which is one small update for each registration. |
| Refer servers to peers beyond a byte rate (chosen) | One failure's 5 KB still goes directly to 1,000 servers. The coordinator knows who has which version, and never names a peer that lacks it. |

| MiB at the active coordinator, simulated | Before | After |
|---|---|---|
| Creation, 300 servers | 454 | 31 |
| Restart, 300 servers | 920 | 43 |
| Creation, 1,000 servers | 5,120 | 81 |
| Restart, 1,000 servers | Did not run | 157 |

With 36 real servers and 61,200 ranges on one machine, 11 servers fetched the first table's routes from peers, and none failed.

A page omits the entries that its source has replaced. Pages from peers are therefore applied only with a last page from a coordinator
that is at least as recent. The peer sends its metadata version, which the receiver stores before it watches again.

## What did not work

In a restart, the busiest server sends about 70 copies of the map at 300 servers, against 16 for a creation, and about 100 at 1,000. The simulation
reassigns all 60,000 routes in 150 ms, so a receiver's remainder is large again before it has completed it, and it cannot be a source
meanwhile. A dozen early servers then supply all others, four at a time each.

| Attempt | Traffic of the busiest server, MiB |
|---|---|
| None | 103 and 105 |
| Choose the least used source | 111 |
| Also serve remainders first | 61 with one client count, and 109 with another |

Neither change is a shown gain, so both were removed again; commit 07e0e70 has them. The cure would be to apply a peer's complete answer at once. That needs a proof
that the peer is at least as recent as every earlier page, and was not built.

## A rack's loss, when commits are slow

On 300 machines, a rack was evicted in three batches within 1.3 s. The owners that the byte rate covered fenced 50 ms after the first. Most others got their assignments **2.2 to 2.7 s after their batch had committed**,
and their clients got the map no earlier. Each batch took 0.5 to 1.1 s, and every response waited for all changes before it: the referral, and then the remainder, which was large again if another batch had come.

| `MapReferralTest`: 30 of 90 model servers, 0.3 ms for each record of a commit | From the last eviction's commit until every survivor has its map and assignments, ms: at once; in three steps |
|---|---|
| Before | 1,064; 770 to 924 |
| A response that finds no source is built at once, without its page. After its commit, the referral and then the response itself wait for no other. | 1; 624 to 626 |
| Also, servers' commits stay queued while a batch with 1,000 or more changes of the map commits | 1; 1 |

The second change matters because the next batch starts before the servers of the previous one have watched again. Their watches then found the first opens among the uncommitted changes.
The model's peers answer at once, so on machines each of the two or three rounds adds its round trips. Neither change alters a message.

The first version took a deferred response for a merely delayed one, which was wrong. Responses to commits overtake it, so it could list a range that the server had meanwhile split, merged or moved. If the list had the range's record, the server
created the range again in its old epoch, where it accepts puts before the open. The coordinator now builds a new response once any assignment of the log has ended, and `ModelServer` rejects such a list in every test.
It also builds a new one after a failed fetch, because the last page from a newer peer can end at exactly the deferred version.

| Rejected by reasoning | Why |
|---|---|
| Assignments without the map | An owner could miss a table's change, and clients would still wait for the map. |
| Routes without their keys, at a quarter of the size | Each receiver must be known to have the range, which pages that omit replaced entries do not show. |
| A higher byte rate | The rack's routes are 110 MB for 200 servers, which take these machines two CPU seconds to send. |

## Why the simulation of 1,000 servers ran out of heap

| Cause | Size | Change |
|---|---|---|
| Five objects for each route on each server | About 190 bytes for each of 200 million | `RouteIndex` holds arrays, at about 70 bytes. A real server's heap gains the same. |
| A simulated disk kept the padding of each log group | 12 KiB for each row written | Pages are stored without trailing zeros. |
| An open connection referred to its dead peer's listener, and so to that whole server | A restart held every server twice | A closed endpoint forgets its listener, and a dead process's timers are removed. |

The run now ends within 31 GB, where it had exhausted 62.

A server whose peer does not answer within 1 s gets the update from the coordinator.

## A new client's first map

A client's first request named its tables, so the bootstrap servers sent every starting client all routes. With 12,000 ranges on six servers, the only
bootstrap server sent 82% of 49 MB to 200 clients. The first request now names no table, and a random other server sends the routes: the share is 5% of 50 MB.

- A request cannot limit the size of its answer, so every start costs one more round trip. Up to map version 1,000, which bounds the number of routes, it uses
  the open connection, so a new small cluster needs no further handshake.
- A listed server may be unreachable. If the random one fails, is behind, or sends nothing within 400 ms plus the duration of the first request, the
  bootstrap server sends the routes after all. Trying further random servers would cost that delay for each silent one.

## Moved routes without their keys

The loss of 100 of 300 servers moves 20,000 routes. At about 30 bytes each, the 200 survivors need 120 MB, and the budget's burst was 8 MiB. Most new owners were referred to peers, and on
300 machines they started their fences 2.2 to 2.7 s after the eviction.

| Option | Verdict |
|---|---|
| A burst of 128 MiB | No new message, but a second of a 1 Gbit/s link, ahead of the coordinators' replication, and more with longer keys. Not built. |
| Compress the pages | The start keys remain, so it was estimated at a factor of two. Not built. |
| Send assignments before the map | Recoveries would start, but puts wait until clients have the routes. Not built. |
| **Omit what the receiver has** | A range keeps its bounds for as long as it has its ID, and IDs ascend. So a watch names the highest ID of its map, and a route up to that takes under 5 bytes. |

That is 20 MB for the rack, and the burst is now 32 MiB. `RackLossMapScenarioTest` has the same ratio on 30 servers, and requires that no server is referred. At 1,000 servers about 100 get the update directly, instead of 4.

In the next run on 300 machines, the median fence of each wave of evictions started within 0.4 s of the wave's first. That run also had deferred responses and the priority of failovers' commits, so it does not show this change's own gain.

## Rules and figures of release 0.3.0

| `Heartbeat` | Health and load, every 250 ms. Each is sent three times in a cluster of up to 200 servers, and twice in one of up to 300. |

Every server holds the whole map. Moves and splits reach uninvolved servers in at most 4,000 updates a second in all, so at 1,000 servers up to 250 ms late. A moved route takes five bytes. Beyond 32 MiB of updates and then 8 MiB/s, as after a restart, the coordinator refers servers to a peer that has them.
A new client asks a bootstrap server only for the servers and tables. It gets the routes of a large map from a random server, or from the bootstrap server if that one is silent for about 400 ms.
