# The order of compilation

## Problem

After a restart of 30 servers, the compilers took 16.9 s of the median server's first 30 s, and the event loop 13.1 s. The p99 stayed near 1 s for 11 s after the backlog was gone.
HotSpot first compiles a method with profiling (tier 3), and optimizes it after about 5,000 calls. At 6,667 rows/s, thousands of methods reach that count within seconds.
The optimizing compiler then has a queue for half a minute, and the hottest code stays in its slowest compiled form.

[Higher thresholds](cold-start.md#compilers) had failed because they leave methods in that form. HotSpot also has a tier 2, which only counts calls.
By default it uses that tier only above five queued optimizations, and a method tries to leave it after every 2,048 calls. So all hot methods leave it at once, whenever the queue is short.

## Options

Three servers with one core each, 4,000 clients and 20,000 rows/s were killed, and started 5 s later. Four such clusters ran side by side on 32 cores, and the variants rotated.
Cells are the seconds from the start until the p99 stayed under 500 ms.

| Option | Three runs | Steady CPU for a row, without the compilers |
|---|---|---|
| The JVM's defaults | Over 30 in each; 26 writes failed in one | The reference |
| Tier 2 while the queue has any entry (`Tier3DelayOn=0`, `Tier3DelayOff=0`) | 27, over 30, 20 | Not measured |
| The same, with less inlining in the fast compiler | 24, 20, 22 | Not measured |
| **The same, with a check after every 2^16 calls** | 22, 17, 17 | 5 to 10% more in minutes 1 to 3, and about 4% more in minutes 5 to 8 |
| The bound: only tier 2 | 17, 14, 14 | Not measured |
| The bound: only tier 1 | 16, 14, 13 | 30% more |

A second series had a host that withheld CPU from half of its runs. In the other half, the chosen option took 24, 17 and 24 s. These variants of it gave:

| Variant | Result | Why it was not chosen |
|---|---|---|
| A check after 2^18 calls | 14 s, beside 17 s | It still cost 12% in minute 8. |
| Lower thresholds of tier 4, so that profiling ends sooner | 23 and 22 s, beside 24 s | Within the noise |
| Less inlining and higher thresholds in the fast compiler | 25 and 19 s, beside 24 s | That compiler saved 0.6 s, and the loop lost 0.4 s. |

On 30 machines, each third of the servers had one interval. The defaults ran earlier, on other hosts. Cells are the median server's CPU seconds in the first 30 s, from one run each.

| | Defaults | 2^14 | **2^16** | 2^18 |
|---|---|---|---|---|
| Compilers | 16.9 | 12.5 | 10.6 | 8.8 |
| Event loop | 13.1 | 11.8 | 13.0 | 13.2 |

The optimizing compiler is not free at nice 10 there: the CPU that the hosts withhold rises with the CPU that a machine uses.

## Cost

Servers with different options ran in one cluster at 6,667 rows/s each. Servers with equal options differ by up to 5% there.
The difference in minute 9 was not in the optimized code, whose time was equal. It was in methods that were not optimized yet: 5.7% of the samples, against 1.7%.
A method with 100 calls a second waits 11 minutes for its check, so that share falls with time; we did not measure beyond 9 minutes.
Including the compilers, the CPU for a row since the start was 5% lower after 6 minutes in one run, and equal after 8 in another.
In one bulk load of 15,000 rows/s for each server, two servers used 4 and 12% more than the two others in seconds 60 to 100, without the compilers. With them, the first 100 s cost 10 and 5% less.

## What failed

- **Fewer loop optimizations** saved a sixth of the optimizing compiler's time in the first 40 s, and **still less inlining** a quarter. The second made the loop about 10% slower. One run.
- **Pruning untaken branches again** did not make compilations cheaper: 10.0 s in four minutes, against 10.2 s.
- **Tier 2 for a fixed time, and then the defaults,** would reach the bound at no later cost. Only the JVM's test interface or a write to its memory can change these options at run time, so it was not built.
- **A synthetic load during the election** was not built. Servers are idle for at most a second then, and it would train the profiles on other data.
