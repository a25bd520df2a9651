# Compressing log groups

On twelve 2-core machines the virtual network cost 0.7 core per server, half of it for replication bytes,
and the disks limited the peak rate. Every log byte is sent twice and written three times.

The owner now compresses each group once with LZ4. Replicas store the payload as it arrives, and only a
recovery decompresses it. A group under 4 KiB stays raw, because it takes one block anyway, and so does one
that does not shrink. A group over 256 KiB is compressed off the event loop.

## Measurement

Four servers on one machine, 200 clients, 26,668 rows/s of 1 KiB, 20 s measured after 40 s. Runs
alternated. The machine was shared, at a load average of 38 to 70.

| `segment.minCompressedBytes` | Rows per server CPU second | p99 beyond the linger, ms |
|---|---|---|
| `4KiB` (default) | 14,020, 12,917, 15,467 | 10.8, 6.4, 1.2 |
| `1GiB` (off) | 12,419, 11,974, 11,895 | 3.0, 8.8, 1.9 |

Compression gained 8 to 30% in each pair, and a row takes about 450 bytes of log on each replica. We had
predicted a small loss on loopback: LZ4 costs 2.7 µs per KiB, and the earlier prototype's cost per byte
suggested a saving of only 1.4 µs. The bytes evidently cost more than that; we did not profile where.

## What it costs

A compressed segment holds more records, so a recovery would have had fewer and larger files to read in
parallel. Segments therefore shrank from 16 to 8 MiB; both rows above use 8 MiB. Rows of zeros could have
made one segment decompress to gigabytes, so a group counts as at least a third of its raw size.

Incompressible values pay for the attempt and gain nothing. That case was not measured.
