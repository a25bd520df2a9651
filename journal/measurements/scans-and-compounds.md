# Parallel scans, backfilled rows and compound increments

Three servers and one client shared a 32-core machine with other work, at a load average of about 40. Commit `ae2e0066`; single runs after a warm-up.

## Eight scan threads

An evaluation had found eight threads only 1.2 times as fast as one. Here, 3 million rows of 400 bytes in 16 ranges took 5.9 s with one thread, and 1.7 s with eight that took one range at a time: **3.4 times**.
Both used 6.5 to 6.8 s of server CPU and 3.1 to 3.4 s of the client's. One thread already keeps 1.7 cores busy, because the scanner fetches ahead. So the earlier ratio is what about two free cores would give.
We found no shared limit in the product, and changed nothing.

## A time-range scan of backfilled rows

A run's summary bounds its cells by its newest *write* time, so a scan of yesterday read every run that was loaded today with older timestamps.

The footer now has the bound of the cells, if it is lower. A scan reads footers for their key intervals anyway, and the manifests, which limit the coordinator, do not grow. A run below the scan's start is omitted in two cases:

- All older runs are omitted too.
- All its cells are guarded and it deletes nothing, so it cannot hide a cell within the time range. A backfill beside live writes gives such flushes only if a memtable has no other write.

In `BackfillScanTest`, the scan reads under a twentieth of the bytes of a full one. Runs that are *newer* than the time range are still read, because they may replace a selected cell.

## Increments as compounds

The HBase adapter sends each increment as a compound. 400,000 increments of 10,000 rows, three alternating rounds:

| Encoding | Wall time, s | Client CPU, s | Server CPU, s |
|---|---|---|---|
| Plain | 0.98, 0.83, 1.01 | 1.84, 0.86, 0.78 | 1.91, 1.69, 2.02 |
| Compound | 2.05, 1.88, 1.61 | 2.22, 1.60, 1.54 | 4.18, 2.71, 2.76 |

A compound thus costs about 2 µs more on each side. A second encoding for the adapter alone would save that, at over 200,000 increments a second from one client. It was not built.
