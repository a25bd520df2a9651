# Location requests during moves and after a rack's loss

## Problem

A failover is one change of the map. A server that returns gets its 200 ranges back in a dozen rounds, and a client fetched the map
whenever a row met a range that had just moved. On 300 machines, with moves and slow servers overlapping, the peak was above three
requests per client and second.

## Options

Simulated, with 30 servers and 400 clients, each of which writes a row to the returning server about once a second for 29 s:

| Option | Most location requests of a client | Slowest such row, linger of 200 ms included |
|---|---|---|
| Fetch the map on each refusal | 10 | 197 ms |
| The refusal names the new owner, and the map follows after 4 to 12 s (chosen) | 3 | 178 ms |
| The refusal names the new owner, and the map is never fetched | Not built: every client would be refused once for each moved range, 24 million times after a rack returns to 300 servers | |
| Publish moves in fewer versions | Not built: a released range takes no write until it is published, so this lengthens the stall | |

A server answers from its copy of the map, by range ID, so it needs no record of what it once owned, and it can name the end of a
chain of moves. A redirect changes one route and not the cached version. A later update from a lagging server must therefore not
lower that route's epoch. Gets, scans and splits still fetch the map.

## A poll to a second dead server

After a rack's loss, a tenth of the long polls go to another dead server, which looks like one that holds the poll. Simulated, with
100 servers and 2,000 clients at 2 rows/s:

| Change | Slowest row of the lost rack |
|---|---|
| None | 5.6 s |
| After an overdue poll, ask the server that answered a write last | 5.6 s |
| A keep-alive with each poll, so that silence shows in 0.8 s | 3.9 s |
| Both | 2.4 s |
| Both, with the keep-alive only after 400 ms without a frame (chosen) | 2.4 s |

The first guess alone gained nothing, because the wait for the first dead server dominated. With the keep-alive alone, a trace showed
clients that drew three dead servers in a row. The last form sends no keep-alive to a server that is answering writes.

A rack is evicted in several rounds, because its heartbeats were out of phase, and a waiting client fetches each.

## Busy owners

After a restart of 30 servers, clients made 37 to 62 location requests, in bursts, while their rows only waited. A server that was late
for 2 s, a read's timeout and the fetch after a redirect each replaced the eviction poll with one that any route change answers, and a new
eviction poll followed. Now, of late owners, only one that sends no frame for 2 s does. Never replacing the poll failed
`FailoverTest.longPollLeavesAServerThatFailedTogetherWithTheOwner`. The replacement goes to the same server, which is known to respond.
