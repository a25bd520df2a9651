# Stalls of seconds under sustained overload

**Found by** `SUSTAINED_OVERLOAD` in [expensive-workloads.md](../../design/server/expensive-workloads.md): a probe's write took 2.8 to 4.3 s in some runs, without a fault.

**Attempt.** One run of `bin/rowshard-check stress SUSTAINED_OVERLOAD --overload-seconds=30`, at a load average of 40 to 70, did not reproduce it.
The probe's longest write took 453 ms, and no server was evicted, no write failed and no answer was wrong. The run missed its throughput target: it saved 80% of a peak
of 394,592 rows/s, instead of 90%.

**Open.** The cause is unknown, and there is no test. The stalls at a bulk load, at 300 servers and at the start of an S3 backup were not tried.
