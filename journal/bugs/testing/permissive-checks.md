# Checks that permitted broken promises

**Found by** a model-run review of the tests.

| The checks permitted | They now require | Shown by |
|---|---|---|
| Any late write or expiry time in a seed with a clock setback | Wrong clocks excuse only the writes that they overlap. The setback after healing excuses no expiry. | `HistoryCheckerTest` |
| An effect 4.1 s after the timeout, and 24 s on processes | 2 s. The timeout counts from the return of `write`, so it needs no scheduling margin. | `HistoryCheckerTest` |
| Any error code | `TIMEOUT`, `BUFFER_FULL`, `REFUSED` for a write, or `CLIENT_CLOSED` | `UNREACHABLE_TABLE_NOT_FOUND` |
| Any duration of a get, scan page or resolve | The delivery timeout | `READ_RETRY_EXTENDS_DEADLINE` |
| Any server timestamp | From the row's first call to the read, within 2.5 s | `FUTURE_TIMESTAMPS` |
| An outcome 20 s late on processes | 3 s beyond the measured pauses of the process | `HistoryCheckerTest` |
| Failing requests for 3 minutes after healing | 30 s, unless most clocks were wrong | The longest in 395 seeds was under 10 s. |
| Any failure on healthy ranges | None, and at most 4.6 s, while one random server has a random fault | `SLOW_SERVER_FILLS_BUFFER` |

The tighter limit on late writes led to [one product bug](../time/late-write-with-clock-skew.md).

`ClientApiTest` now repeats its close until no row is retried, instead of skipping an assertion. `FaultSuiteTest` also runs with small sizes.
`CertificateExpiryTest`, `LocalClusterTest`, `UnknownServerTest` and `ClientFailureApiTest` needed a setup step to finish within a short time. None was seen to fail.
They now repeat that step, or allow it more time. [A second review](weakened-checks.md) tightened more checks.
