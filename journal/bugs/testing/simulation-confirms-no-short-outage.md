# The simulation did not confirm the time after an outage of a few seconds

**Found by** about one seed in 100 of the cluster simulation.

**Symptom.** After several power cuts of all nodes, and no fault of a clock, the last change of a time to live was refused for a minute.

**Cause.** The simulation's operator confirmed the time only after wrong clocks. A restart [now accepts](../time/fast-clocks-at-restart-expire-rows.md) only 5 s beside a time to live of 10 s, so the refusal was right.

**Fix.** It also confirms the time if a fault has stopped all servers at once. Any other seed, and the final power loss of such a seed, must still leave no gap.

**Test.** The failing seed passes with the same product code.
