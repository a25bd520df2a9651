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

## Skew

One Zipf distribution over all rows would make the busiest row's rate grow with the fleet. Rows are therefore in groups
whose number grows with the server count, with Zipf's law inside a group. The first version used groups of 1,000 devices,
and a test showed that the busiest had only 34 times the median rate. With one group of 10,000 for each server and a quarter
of the puts skewed, it has well over 50 times, and the busiest of 300 servers gets 1.08 times the mean put rate.

## Values

Slices of a shared random pool would be cheap, but a compressor could match them across rows. Each value is instead a text
template with 8 of every 32 bytes random. LZ4 reaches 2.6x, and no codec can pass 4x.
