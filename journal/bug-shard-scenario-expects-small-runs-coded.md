# The fault scenario for lost shards expects small runs to be coded with an even seed

**Found by** a model-run test of the core, which ran `bin/rowshard-check faults --seed 4 LOST_SHARDS_AND_RACK` at `403d07d1`.

**How it showed.** The first wait for coding timed out, before any shard or rack was lost. All 307 run files had exactly three replicas, 124.6 MB in all for 40 MB of values.
`e16d8a27` fails the same way with that seed.

**Cause.** The scenario is wrong, and the servers follow [the manual](../docs/storage.md#erasure-coding). Its table has no time to live, so with its tuning a run is coded only if
its range stores over 1 MiB of it. An even seed adds two settings that prevent this:

- `split-size=256KiB` split the table until no run exceeded 208 KiB, which is also below the minimum of 256 KiB for any coded run.
- `max-log-size=1MiB` limited flushes to about 750 KB. Their keys ascend, so few merges were due.

| Seed at `cb25427c` | `--set` | Result |
|---|---|---|
| 4 | `server.split-size=4GiB` | Times out, with 99 MB of replicas and 13 MB of shards |
| 4 | That and `server.max-log-size=256MiB`, both defaults | Passes |
| 3 | None | Passes |

**Fix.** None yet, because it changes a fault test's settings, which needs an independent review. The scenario should set both defaults itself, as it sets `maxFileBytes`.
Until then, it tests nothing about lost shards with an even seed.

**Test.** The command above. No test is marked `@ExpectedToFail`: the product has no bug to show, and the scenario takes over three minutes to fail.
