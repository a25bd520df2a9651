# The baseline

Commit `0b85ee0` is the first version that ran end to end. Later versions are measured against it, each with its own
`bin/rowshard` for both the cluster and the generator, because the wire format changed afterwards:

```sh
benchmark-hbase/compare run --systems rowshard --rowshard BASELINE_CHECKOUT/bin/rowshard ...
```

Three alternating runs on an otherwise idle 32-vCPU AMD EPYC VM, six servers on 12 cores, in the order they ran. The fleet
shape had a 30 s ramp, 60 s of warm-up and 20 s measured. No run gave a wrong answer.

| Figure | `0b85ee0` | `19636fa` |
|---|---|---|
| Fleet: rows per server CPU second | 12,345; 11,945; 12,095 | 17,747; 17,386; 16,450 |
| Fleet: server cores | 3.16; 3.27; 3.22 | 2.18; 2.22; 2.35 |
| Fleet: log groups/s | 592; 592; 593 | 211; 212; 212 |
| Fleet: rows per request | 1.34 | 1.28 |
| Fleet: write p99 beyond the linger, ms | 23.0; 16.9; 16.9 | 4.1; 4.5; 5.0 |
| Fleet: scan p50, ms | 3.1; 3.3; 3.1 | 5.0; 5.1; 5.0 |
| Fleet: client CPU per row, µs | 91; 92; 92 | 85; 84; 88 |
| Bulk: rows/s | 158,416; 117,171; 231,930 | 155,849; 157,536; 170,599 |
| Bulk: rows per server CPU second | 25,995; 24,901; 44,393 | 29,236; 36,539; 26,247 |
| Bulk: longest stall, s | 5.7; 8.6; 1.9 | 7.3; 8.4; 7.7 |
| Bulk: writes refused as `NOT_APPLIED` | 2,663; 552,249; 0 | 0 |

The fleet shape gained 1.44x, and scans pay about 2 ms for it. Bulk did not gain beyond the baseline's range, but its
producers are now blocked instead of refused. The baseline's generator counted the drain of a backlog as part of the
final flush, which matters little at the fleet shape but makes the bulk CPU figures only roughly comparable.

A later series measured `d7c364c`, alternating with HBase but not with the baseline. The fleet shape gave 18,006, 17,689
and 17,097 rows per server CPU second, 1.46x the baseline's median. Bulk gave 488,906, 541,008 and 357,900 rows/s, at
59,637, 57,918 and 59,107 rows per server CPU second, with longest stalls of 0.5, 1.3 and 3.4 s; see [bulk-load.md](../design/server/bulk-load.md).

Commit `7654aff` alternated with the baseline, both with the generator's present JVM options. The fleet shape gave 18,156, 18,717 and 19,150
rows per server CPU second against 13,394, 12,982 and 14,394: 1.40x, with a write p99 of 3.5 ms against 15 ms.
