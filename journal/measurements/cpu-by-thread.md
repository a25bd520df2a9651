# Server CPU on thirty machines, by thread

## Question

In one run on 30 virtual machines, main's servers used 18.1 cores and the release's 16.3, although main uses less on loopback. Which threads used them, and did shedding cause it?

## Measurement

The runs alternated on the same machines at 200,000 rows/s. Cells sum the thread samples of all servers from second 40 to 95, in cores. That window includes one server's failover.

| | `1a56ca9f`, three runs | `42d03483` | `2d0a8660` | `354890b8` |
|---|---|---|---|---|
| All Java threads | 16.3, 16.4, 16.5 | **18.1** | 16.1 | 16.2 |
| Of that, in user mode | 11.5, 11.8, 11.8 | 12.7 | 11.4 | 11.5 |
| Event loop | 6.03, 6.08, 6.13 | **7.28** | 6.48 | 6.63 |
| Log threads | 0.64, 0.50, 0.51 | **0.92** | 0.75 | 0.79 |
| Both relays | 2.13, 2.18, 2.25 | 2.39 | 2.22 | 2.22 |
| Both compilers | 3.57, 3.87, 3.91 | **4.28** | 3.63 | 3.50 |
| Flushes, compactions and replicas | 3.03, 3.18, 3.17 | 2.52 | 2.30 | 2.41 |
| Heartbeats | Under 0.06 | 0.16 | 0.15 | 0.14 |
| Other processes and interrupts | 25.9, 25.6, 25.6 | 23.9 | 22.7 | 23.5 |
| Log groups in a second | 1,627, 1,111, 1,102 | 2,937 | 2,359 | 2,587 |
| Ranges that servers gained, with about 205 to 245 of the failover | 302, 209, 206 | 1,308 | 717 | 598 |
| CPU that the hosts withheld | 11%, 8%, 10% | 10% | 8% | 6% |

Of these, only the first run of main exceeded the release. A later one, of `3f5ac55d`, used 16.9 cores with 849 gained ranges. The first run's excess of 1.7 cores consists of the loop's 1.2, the compilers' 0.5, the log threads' 0.4 and 0.3 of the relays and heartbeats, less 0.6 of background writes.
In the other two, the loop and the log threads cost 0.7 to 0.8 more, and the background writes saved as much. With interrupts and the machines' network processes, main used 38.8 to 42.0 cores, and the release about 42.

## Moves

The release's failover cost the loop and the log threads about 33 ms for each range. At that price, the first run's 1,070 planned moves cost 0.6 cores, and those of the other two 0.2 to 0.3.
If its additional moves alone made the first run exceed the second, they cost 190 ms each, and 2 cores. So moves explain between a third and all of that run's excess, and these runs cannot narrow that.
From second 80 to 94 it moved 139 ranges and used 17.0 cores, against 16.6 to 16.9. Moves of files copied about 8 MB/s, which is 1% of the disks' writes.

## Two log groups for each interval

Without moves, the median server of the release commits 37 groups in a second, and main's 62 to 66. Three servers of `2d0a8660` on loopback show why. Each row has two runs.

| Load of 18,000 rows/s | Groups for each server and second |
|---|---|
| Main's clients, which send datagrams | 36, 36 |
| The same with rows of a fixed size | 36, 36 |
| 3% of the rows come from the release's clients, on TCP | 68, 60 |

Each transport collects requests on its own thread. Both release them at the same multiple of the delay, but as two batches, and `GroupCommitter.appendIfAllDecided` appends after the first.
So a few writes on TCP nearly double the groups and the syncs. On the machines, repeated datagrams presumably supply those writes, which we did not count. Our first guess, large rows, was wrong.

A regression over main's servers gives 0.4 to 0.5 ms of the loop for each group. So 28 more groups on 30 servers cost about 0.35 cores there, and 0.25 in the log threads: most of main's lasting excess in those threads.
The groups also rise to 100 to 200 for many seconds while servers are slow, and in the release to 90. Late rows ask for no delay, which may be the cause.

## One group for both transports

Since `149f3ced`, a group is not appended early while any socket thread has a batch that is due. The group's own deadline, an eighth of the delay later, still bounds the wait.
In one simultaneous pair with the mixed load, groups fell from 64.0 to 37.8 a second, and the servers from 52.9 to 50.2 µs per row without the compilers. The log threads took 3.6 µs instead of 5.0.
On 30 quiet VMs, `8d11fb85` then committed 38 groups a second.

| Option | Why not |
|---|---|
| The last thread hands over all batches | A relay that is busy with handshakes or large frames would delay the datagrams without a bound. |
| The first thread takes the others' batches | What is still in the others' sockets would wait for a whole further interval. |
| Only the last thread wakes the loop | The loop is often awake already. |

## Before and after, on a dedicated machine

`2ca916dc` and `f673a303` ran alternately on an EPYC guest, with three clusters of three servers at once, each on 10 cores with its generator. The second commit also has unrelated changes.
The runs measured seconds 25 to 40 at 20,000 rows/s, so they include much compilation. Cells are the three runs in order. No answer was wrong.

| Load | Figure | `2ca916dc` | `f673a303` |
|---|---|---|---|
| Fleet | Rows per CPU second | 13,508; 14,120; 14,631 | 14,465; 14,532; 13,378 |
| | Client µs per row | 66; 46; 44 | 46; 47; 49 |
| With 150 rows/s of 14,500 bytes, which use TCP | Rows per CPU second | 12,400; 13,244; 13,845 | 14,261; 14,197; 13,024 |
| | Log groups/s of the cluster | 172; 174; 172 | 112; 113; 112 |
| Servers that are stopped for 200 of every 400 ms | Rows per CPU second | 12,580; 13,560; 13,972 | 15,279; 15,068; 13,775 |
| | Packets of the run, in millions | 2.07; 2.04; 2.03 | 1.81; 1.81; 1.82 |
| | Write p99, ms | 239; 218; 217 | 212; 214; 213 |

The medians of the rows per CPU second rose by 2, 7 and 11%, but all three pairs of ranges overlap. The fleet shape itself has no established gain. The counts of groups and packets are outside the noise.
