# The coordinator at 300 and 1,000 servers

## Problem

Each server commits about 6 manifests a second and sends 4 heartbeats, and one process handles all of them. At 1,000 servers
that is 6,000 manifests a second over 200,000 ranges. With 6 servers the opposite matters: the coordinators' idle CPU counts
against rows per CPU second.

## Method

`FleetLoad`, in the module's tests, runs model servers that speak the control protocol and store no row, against three real
coordinator processes on loopback. Each range has 6 runs. The machine had 32 cores and was shared, with a load average of 35
to 70, and all model servers ran on 4 threads. CPU figures are meaningful; wall times are upper bounds from single runs.

| | 300 servers, 60,000 ranges | 1,000 servers, 200,000 ranges |
|---|---|---|
| Compiler | C1 only | C1 and C2 |
| CPU of the active; of each standby | 0.48; 0.09 cores | 0.72 to 0.88; 0.12 cores |
| Resident memory of the active; of a standby | 0.8; 0.35 GB | 1.2 to 1.4; 0.7 to 0.9 GB |
| Steady commit latency, p50; p99 | 20 to 25; 42 to 116 ms | 21 to 26; 59 to 148 ms |
| Creating the table, until all ranges are open | 6.8 and 7.4 s | 41 and 76 s |
| SIGKILL of the active, until its successor has loaded | 3.1 s | 5.2 and 5.9 s |
| Longest commit in that failover | 4.7 s (6.7 s after SIGSTOP) | 12.6 and 13.5 s |
| One server stops, until its ranges are open | 0.25 and 0.27 s | 0.5 and 0.8 s |
| A tenth of the servers stop | 1.5 and 2.1 s | 7.1 and 8.6 s |

No failover caused an eviction. At 1,000 servers the generator must decode 200 million routes during the creation, and in the
slower run it fell silent for long enough that two model servers were evicted.

## What broke

At 1,000 servers the first run had a steady commit latency of 160 ms, 8 full collections, and took 44 s to reassign a tenth of
the servers. Two causes were fixed together, so their separate gains were not measured:

- ZooKeeper keeps its last 500 transactions in memory, and refuses a lower setting. Ours are hundreds of kilobytes. The
  field is now set to 8 directly.
- Batches above 512 KiB were staged and so written twice. That made them slower, so the next batch was larger and was staged
  too. The transaction limit is now 4 MiB, which is safe because one class configures every member and client.

Latency fell to 22 ms, and a standby's memory from 1.07 to 0.7 GB.

## Design choices

- **A change applies in memory at once, and responses wait for its batch.** There is no undo: any failure ends the term and
  the state is loaded again. Large batches are atomic too, so no command has to be resumable.
- **A range's record stays encoded in memory** and shares its bytes with ZooKeeper's database after a load. A term starts by
  reading that database directly, not through 200,000 requests.
- **Each page of the map is encoded once** for all servers, and at most 32 MiB of pages are in transit. The first limit was
  8 pages at a time, which needs 38 round trips to tell 300 servers about a lost rack.

## The compiler

With 6 model servers, alternating three runs each, 10 to 30 s into the steady phase:

| | All three coordinators, percent of one core |
|---|---|
| C1 and C2 | 13.0, 14.3, 17.0 |
| C1 only | 9.4, 8.6, 8.7 |

Code that runs a few times a second takes minutes to reach C2, and its compilation was the busiest thread. C1 alone is
therefore the default. It costs 1.24 cores on the active at 1,000 servers, so such a cluster should set
`-XX:TieredStopAtLevel=4`.
