# Verifying two million rows a second

A five-minute run of the whole fleet makes 600 million writes in more than 100 processes, and all of them increment the
same counters. Verification must be exact, and cost little during the load.

| Option | Why not, or why |
|---|---|
| Log every write | Gigabytes to collect from the load machines before anything can be checked |
| A column for each process in every counter row | Changes the load: a counter row grows to over 100 cells |
| Recompute writes from their IDs (chosen) | A client's history is its write count and two bitmaps of failures |

A write's kind, key, size and value are functions of (seed, client, index), through a random-access SplitMix64. Generating
a row takes 0.36-0.77 µs of CPU on a shared machine. Replaying a write to sum the counters takes 7 ns, so each process can
replay all 600 million in about 4 s and check its own share of the keys.

The processes exchange histories through a table of the store under test. That needs no other channel between machines,
and lets `bench verify` run after a restart. A store that loses the table fails verification, so it cannot hide a loss.
The cost: if one load machine dies, the counters cannot be verified. The tests run the benchmark against a store with
13 combinations of defect, table and mode, and each must be detected.

## Reading back a watched server's puts

The first version read each put back a fixed delay after its outcome, with 512 gets in flight for each process. On 300 servers
that was one uncached get for each put of the watched server, with up to 61,000 in flight from 120 processes. The server shed its
ranges, and 6,833 gets timed out and were not repeated.

| Option | Why not, or why |
|---|---|
| Read after the load | The volumes hold 120 s of puts, so those of the early faults would have expired. |
| A rate option | The right value follows from the time to live, the delay and the watch's length, so it is derived. |
| A quarter of the server's put rate, divided among the processes by client count (chosen) | Needs no coordination. The rate rises only if the last put would be read after 70% of its remaining life. |

Each watch has its own queue, so a backlog for one server delays no other check, and at most one second of its gets is in flight.

## Buffers that one of 300 servers can fill

Eight clients with 256 KiB buffers, in a second `bench` process, never filled them, and that process's final flush disturbed the
main run. Smaller buffers would not have helped. By Little's law the healthy servers hold 200 ms of a client's rows and the slow
one holds a 300th of its delay, so the two are equal at a delay of a minute. The keys have to be skewed instead.

A key is a function of the write's ID, so these clients skip IDs until one falls in the watched ranges. Recording the skipped IDs
would make their histories 150 times as long. They therefore write only puts, under another run ID, and are checked by read-back
alone. On 6 servers, a 1.2 s pause and a SIGKILL refused 950 of their 7,071 rows for that server and none of the others.

## Skew

One Zipf distribution over all rows would make the busiest row's rate grow with the fleet. Rows are therefore in groups
whose number grows with the server count, with Zipf's law inside a group. The first version used groups of 1,000 devices,
and a test showed that the busiest had only 34 times the median rate. With one group of 10,000 for each server and a quarter
of the puts skewed, it has well over 50 times, and the busiest of 300 servers gets 1.08 times the mean put rate.

## Values

Slices of a shared random pool would be cheap, but a compressor could match them across rows. Each value is instead a text
template with 8 of every 32 bytes random. LZ4 reaches 2.6x, and no codec can pass 4x.

## The checks, at commit c903d366

| When | Check |
|---|---|
| During the load | Every write gets an outcome. Gets and scans find saved puts, with exactly their cells, in key order. No increment or get returns a counter value below one that its process saw earlier. |
| After the load | Each counter equals the sum of its saved increments. Each append row holds every saved suffix once, in each client's order. |
| After the load, with `--verify all` (default) | Every saved put is present with exactly its cells, and no other row of the run exists. |
| At least `--verify-delay` after each outcome, with `--verify sampled` | The same for `--sample-fraction` of the puts, and for the puts that a `--watch` selects: one in N for N servers. |

A write reported as `NOT_APPLIED` must be absent. An `UNKNOWN` increment or append is decided with `resolve`; a write that
stays unknown may be present once or absent. `--time-to-live` implies `--verify sampled`.

A watched server's puts are read back at a quarter of its put rate, or faster if `--time-to-live` is below `--verify-delay` plus 4.3 times the watch's
length. A put that cannot be read before it may expire, or within `--wait-timeout`, is an incomplete check.

`bench verify [--run-id N]` repeats the later checks from the outcomes in the table `bench_runs`. The cluster may restart before that, or during a run.
