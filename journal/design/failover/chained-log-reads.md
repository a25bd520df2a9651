# Log reads after racks lose power in turn

## Problem

On 30 machines at `a3f7dc44`, the racks lost power within 7 s, and all nodes started 5 s later. The first rack's ranges had opened on the other two, and had not flushed.
Each server then read 11 to 13 closed logs. The median owner waited 5 s for them, against about 1 s after all nodes lost power at once.
Holders made about 10,000 scans, although the logs had about 450 segments.

| Cause | Scans |
|---|---|
| The returning rack got arbitrary ranges, so all servers read each of its logs over the network. They started up to 3 s apart, and shared almost no scan. | One for each reader and segment |
| A range that has not flushed on its owner had `flushed_lsn=0`, so its last 3 s of records took a scan of that owner's whole log. | As many again |
| Shedding moved unopened ranges one at a time, and each new owner read the whole chain. | 3,500 |

## Changes

`LogReadScenarioTest` has nine servers and about 110 segments. The changes are cumulative, on three seeds.

| Change | Scans |
|---|---|
| None | 894 to 961 |
| A range's `flushed_lsn` starts at the log's committed LSN at its assignment. Earlier releases read that correctly. | 522 to 587 |
| At a registration, a range returns to the server of the first log of its chain. | 224 to 254 |
| All chains that start with the same log share its reads, and their later logs are read first. | 202 to 248 |

The simulator's readers start together, so it hides the last change. Without it, a returning server would read its own log once for each of 20 chains, and then again for each chain that did not fit in memory.
The later logs go first because they are short, so a range that is dropped for lack of memory has cost little. The cost is that a later log whose read hangs delays the other chains of its first log, until that read fails.

The simulator has the bugs `LOG_POSITION_STARTS_AT_OPEN` and `CHAIN_REPLAYED_IN_READ_ORDER`.

## Measurement

Nine servers and the load shared twelve cores, at 18,000 rows/s of 3.3 KB. Two servers were killed, and 4 s later all nodes. Each build ran three times, alternately.
The later one also had the [turns of moves](hand-over.md).

| | Before | After |
|---|---|---|
| Scans | 643, 704, 762 | 325, 346, 375 |
| The median server's log read, s | 3.1, 3.4, 4.8 | 1.1, 1.4, 1.5 |
| From the first fence to the median server's last open, s | 4.3, 4.5, 6.2 | 2.5, 2.8, 3.3 |
| The same for the last server | 4.6, 4.6, 6.7 | **4.9, 5.7, 5.8** |
| Longest stall, s | 11.2, 11.7, 14.5 | 10.5, 12.8, 14.0 |

So the work halves, but **the last range opens no sooner, and the longest stall is unchanged.** In one run on 30 machines at `89c605ad`, the 20 servers whose logs we have made 1,198 scans.
The second rack's servers had replayed their ranges after 3 to 6 s, and the first rack's after 6 to 9 s. That run had milder hosts and other changes too.

## What remains

A returning server is last because each of its ranges has two earlier logs, and so flushes before it opens. Its replay memory stays reserved until then, so a full log takes two reads.
Opening such a range before its flush needs a manifest with several unflushed replays.

## What failed: pacing a rack's reads

In the second after a rack is cut off, its ten logs are read at once, the survivors have no idle CPU, and they save a quarter of the rows. We guessed that puts would stall less if the reads took longer.
Commit `14a963c0` first reads the ranges of tables that take increments or appends. Holders with late appends then scan for the others one segment at a time, and pause for as long as each scan took.

| One run each on the same 30 machines: the median generator's longest stall, s | Without | With |
|---|---|---|
| The rack's puts | 2.79 | 2.75 |
| Other ranges' puts | 1.82 | 1.87 |

The pacing took effect: the median owner's read rose from 0.96 to 1.7 s. But the first second still saved a quarter of the rows, so the reads are not its main cause.
The second run's hosts withheld more CPU: 44% from the worst server, against 11%. It showed no gain, so the next commit removed it.
