# A smooth rolling restart

## Problem

The documented restart moved on as soon as `undrain` returned, but a server needed 30 s to regain its ranges. So two or three servers were nearly empty at once, and
another reached 1.6 to 1.7 times the ranges that one absent server causes. Stopping a drained server stalled writes for 330 to 360 ms. One server at a time, 300 took 75 minutes.

## Options

| Problem | Option | Result |
|---|---|---|
| Pile-up | `undrain` waits, with rounds every 2 s | 200 ranges need a dozen rounds, so 24 s more for each step. Not chosen. |
| | Return all ranges at once | A new process runs interpreted code, and stalls them. Not built. |
| | Faster rounds for every server | Servers that crash or join would cause faster map changes with nobody waiting. Not built. |
| | `undrain` waits, and meanwhile rounds run every 0.5 s (chosen) | The growth of one round is unchanged, and a round waits for the last one's moves. |
| Stall | Close the client port before the final records, and the peer port after them (chosen) | An exiting JVM stops its threads about 300 ms before its sockets close. A closed port makes a client fetch the map at once. |
| Late maps | Fetch after each redirect, or after a short pause in them | Would exceed one request in 5 s for slow writers; see [moves](../client/moves-and-locations.md). Not built. |
| | Also fetch after 16 redirects (chosen) | A busy client learns at once, for at most one map request in 16 repeated writes. |
| Groups | The command line drains each server | Not atomic, and two operators could both pass the check. Not built. |
| | One command for the group, checked by the coordinator (chosen) | Its field is a hint, so that servers of 0.2.0 forward it during an upgrade. A coordinator of 0.2.0 finds no server and changes nothing. |

A group is safe if no file has two replicas in it. That holds for servers of one rack while two other racks are in service.

## Measurements

Single runs of real processes, with 200 ranges on each server, on 32 cores that other jobs overloaded. No write failed in any.

| Run | Load average | Result |
|---|---|---|
| Six servers singly, 1,500 rows/s | 65-125 | 17-22 s each, of which `undrain` took 7-9. The peak was 1.00 times the ranges that one absent server causes, and the slowest write took 442 ms. |
| A stop just after a drain, 1,000 rows/s | 65-130 | The slowest write took 22 and 39 ms; 35 and 78 without the stop. |
| Three racks of three, 500 rows/s | 80-100 | 24-49 s for each rack, and writes of up to 2 s. |
| The same | 200-280 | 60-186 s for each rack, and writes of up to 12 s. |

The changes were not measured separately. Groups of more than three servers were not run.

## Rules and figures of release 0.3.0

`wait-ready` takes a node's configured host, with or without its domain, or its IP address. It keeps waiting while the name leads to another node.

`drain` returns once the servers own no range, and `undrain` once they have about their share again. `undrain` does not wait for a server that is stopped
or has a full disk, or with `balancing=false`. No write fails, and each pauses only while its range moves.

`drain` refuses a group on several machines, and drains none of it, unless all its servers are in one rack, two other racks are in service, and no server of another rack
is drained. Otherwise one file could have two replicas on stopped servers. The other servers take the group's load, so choose a group that they have
capacity for. With only three racks, leave one server of the rack running, or the files of that time must be copied afterwards. A group needs coordinators of 0.3.0 or later, but its servers may be older.

A group of three servers with 200 ranges each and little data took 24 to 49 s on one busy machine. Extrapolated, 300 servers take 8 to 17 minutes in groups of 15, and about 90 one at a time.
Large memtables and slow starts add to that.
