# Cold gets and scans during ingest

The targets are a get p99 under 10 ms and a scan of 200 MB/s. [docs/reference/performance.md](../../measurements/earlier-performance.md#cold-reads-and-moves) has the method.
Earlier figures, 18 to 45 ms and 110 to 229 MB/s, came from a busy machine.

All runs below used a 32-core VM that ran nothing else, but its host was sometimes short of CPU. "Wait" is the time that the virtual CPUs
together waited for it.

| Code | `memory` | Wait | Get p50, p99, ms | Scans, MB/s |
|---|---|---|---|---|
| Before | 768 MiB | 6 s | 3.4, 9.2 | 138, 236, 242 |
| Barrier change and read admission | 768 MiB | 39 s | 3.8, 11.2 | 147, 201, 237 |
| Without prefetch or block cache | 1,536 MiB | 1,138 s | 41, 186 | 57, 248, 250 |
| Final | 1,536 MiB | 855 s, with the run of moves | 5.6, 16.8 | 170, 259, 263 |
| Final | 1,536 MiB | 1 s, with the next | 3.1, 8.5 | 283, 376, 370 |
| Final | 1,536 MiB | | 3.2, 8.7 | 267, 349, 368 |

## Gets: the wrong guess

A get waits for every log group in flight. Commit `560876b` made it wait for a barrier alone, unless an uncommitted group may have written
its row. Each range kept a 64-bit mask of those rows, because at the fleet shape most groups have some record of any given range.

This gained nothing measurable on the quiet machine, where a sync is short, and it weakened invariant I5, so it was removed. The
"Final" rows above still had it. The target is met without a demonstrated gain from any change here, and with little margin.

What the latency consists of:

- **Young collections.** With 768 MiB, each server paused about seven times in 27 s, mostly for 8 to 15 ms, and three of them once for over 40 ms. With
  1,536 MiB the pauses were as frequent, 6 to 7 ms on average and 9 ms at most, on later code. A barrier needs three servers, so about 0.5 to 1% of gets meet a pause.
- **The relay's poll,** up to 3 ms. At 1 ms, on three saturated servers in one pair of runs, get p50 fell from 6.1 to 5.2 ms and p99 did not
  improve. Each relay took 13 ms/s more CPU, which is 3% of a warm server. It stays at 3 ms.

Cached blocks of random gets survive each collection and are never used again. The run without a block cache was meant to measure that, and
was lost to the host's shortage of CPU.

Without that change, three later runs gave a p99 of 8.7, 7.8 and 12.9 ms, so the median meets the target and one run does not.

## Scans

A page's next start key is known only when the page is built, so building and transfer never overlapped.

| Option | Verdict |
|---|---|
| The client reads the next range ahead | Overlaps one page for each range. Not built. |
| The client scans intervals in parallel | Rows are consumed in order, so each interval must be about one page, which needs keys from the block index. Not built. |
| The server builds the next page while the current one travels | Chosen. |

A long scan sends a random ID. The prefetched page answers only the next request with that ID and matching bounds, and passes the barrier
like any other. It is dropped after 1 s. A server with the default memory holds three.

Warm scans went from about 240 to 350-375 MB/s, and a new JVM's first from about 140 to 275. These runs also differ in `memory` and in other
changes, and the run that was to isolate the prefetch is the lost one above.

## Many runs

At day 30 a range has about 80 runs, each of which spans the range's keys, and far more Bloom filters than cache. Consulting a filter then costs
a read, which takes 0.3-0.4 ms of CPU. A run's first and last key exclude nothing when keys start with a device, and the server does not know
where a key's time is. So each run records its wide gaps, and reads skip it there.

One range of 80 runs, 62 devices and 1.24 million rows of 1 KB, with 2 MiB of cache and files in memory. Reads and kilobytes per operation:

| | Without intervals | With |
|---|---|---|
| Get | 66; 682 | 2.4; 12 |
| Cold increment | 65; 679 | 1.9; 12 |
| Scan of 10 rows | 145; 914 | 3.1; 16 |
| Scan of 1,000 rows | 244; 1,584 | 14; 392 |

- Decimal times gave 12 times the intervals, because the carry from `0999` to `1000` looks like a wide gap. Pairs of digits now have radix 10.
- A scan that opened one run at a time would wait for 80 rounds of reads when keys are random. It doubles the number in each round.
- Sizing a scan's first read by each run's share of the range took 26 reads for 1,000 rows. It now also considers the mean interval.
- Intervals do not help random keys, nor a flush with fewer than eight rows for each device.

## Random idempotency keys

Checking a new key must consult every run with unexpired keys. With `memory=256MiB` their filters outgrow the cache at 5.5 million keys a server.

| Option | Verdict |
|---|---|
| Keep all keys of a range in one run | Every merge rewrites all keys. |
| Each merged run lists the hashes of all older keys | About 64 more bytes written and stored for each key, also where the cache suffices, and a lasting format. |
| A filter for the whole file in each run, combined in a derived file | The writer would hold a hash of each key until the file ends, and older runs lack it. |
| Combine the partitions' existing filters in a derived file | Chosen. It needs no format, repair or migration, because it is a pinned file that only its writer reads. |

A filter's blocks ascend with the hash, so a page can hold the same slice of many filters. The owner writes the file once the reads of uncovered
runs equal its cost, which bounds the waste to a factor of two and needs no setting.

Three real servers with 9.5 million keys each and 3,000 single increments a second, on a busy machine, before and after on the same data:

| | Reads per key | KB per key | p50, p99 beyond the linger, ms |
|---|---|---|---|
| Before | 1.4 | 23 | 10.6, 57 |
| After | 0.49 | 5.2 | 2.3, 17 |

Half of the keys fell into ranges whose filters stayed cached. A bulk load gained nothing measurable: a round of about 90 keys already shared its
partitions, and now reads most pages instead, about 5 KB a key. Its rate still falls to a third once the filters exceed the cache.

Random row keys have the same problem, so rows now get such a file too, once partition reads that miss their Bloom filter pay for it. Keys of a device and a time never
cause that. In one range of 25 million counters and 16 runs, a get or an increment fell from 4.8 reads to 2.8; with 30 million in 12 runs, from 3.4. The layout kept each
partition's last key on the heap, about 460 MB per server at day 30 by calculation. It now keeps four bytes after the group's common prefix, and tests both filters after a tie.

## Rules and figures of release 0.3.0

A get reads one block from each run whose key intervals and Bloom filter may contain the row, which is typically one to three blocks. Indexes and filters take about
5 bytes for each 1 KB row. When the filters outgrow the cache, the owner combines them in a file where one read tests them all.

The cache gives half to indexes and filters, three eighths to rows, and one eighth to blocks. The blocks of repeated scans use what the indexes leave free.

A waiting read holds memory that other ranges need. Reads from a holder therefore fail at once after it has been silent for 5 s, or after 0.75 s if all holders of a foreground read are silent. They resume when it answers a probe.
