# Comparing with HBase fairly

The headline is a ratio, so every choice that handicaps HBase inflates it. The results are in
[docs/reference/performance.md](earlier-performance.md). The trial runs below shared the machine with other work.

## The client

| Option | Problem |
|---|---|
| `BufferedMutator` | No outcome or increment result for a row, so nothing can be verified exactly |
| One timer for each client | A computed 1.24 rows per request instead of 1.33, which costs HBase's servers more |
| A queue for each server, with one batch in flight (chosen) | None: 1.30 rows per request against Rowshard's 1.28, and rows stay in order |

Ten clients share one HBase connection, because each connection has its own threads and location cache. HBase's servers
thus see 400 sockets and Rowshard's 4,000.

## The final flush

HBase's memstores hold most of a short run, so a window without the flush omits real work: 3,891 rows per CPU second
against 3,299. Adding the whole flush would charge the warm-up's rows to the measured ones. The report adds the measured
rows' share, and shows both figures. The ratio is 5.4x with it and 4.7x without.

The first version counted everything after the end of the load as flush. In an overloaded run that included the drain of a
backlog, 384 CPU seconds in all, and gave 2,137 against 3,506. The drain now counts with the rows that it saves.

## HBase's settings

- The WAL is `FSHLog` with one sync thread. In an earlier trial with `hsync`, the default `asyncfs` barely grouped commits
  and saturated at 2,400 rows/s. With 128 handlers instead of 256, it saturated at 31,000 rows/s.
- Request buffers are on the heap. With the pooled allocator, RegionServers crashed with SIGSEGV on batched increments.
- In the first full trial a RegionServer died during an overload with 20 s of backlog. The script had deleted the logs,
  so the cause is unknown; the 6 s ZooKeeper session is a suspect. Runs without faults now use 60 s, the logs are kept,
  and a run fails if a process dies. None died afterwards.
- No other setting was varied. HBase used 10.3 of its 12 cores at the fleet shape, so its latency reflects near saturation.

## Not measured

HBase's failover was not run beside Rowshard. A separate trial at 20,000 rows/s took
19 s to reopen a killed server's regions.
