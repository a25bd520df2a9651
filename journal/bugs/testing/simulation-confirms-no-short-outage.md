# The simulation did not confirm the time after an outage of a few seconds

**Found by** about one seed in 100 of the cluster simulation.

**Symptom.** After several power cuts of all nodes, and no fault of a clock, the last change of a time to live was refused for a minute.

**Cause.** The simulation's operator confirmed the time only after wrong clocks. A restart [now accepts](../time/fast-clocks-at-restart-expire-rows.md) only 5 s beside a time to live of 10 s, so the refusal was right.

**Fix.** It also confirms the time if a fault has stopped all servers at once. Any other seed, and the final power loss of such a seed, must still leave no gap.

**Test.** The failing seed passes with the same product code.

**What failed.** We tried to confirm only if no server had run for over 5 s. One of 22 seeds then failed, and so did the original one. That one cuts the power five times in 14 s, and no interval without a server exceeds 0.3 s.
The gap presumably adds up over restarts between which no coordinator completes a vote. A narrower condition must measure that interval.
