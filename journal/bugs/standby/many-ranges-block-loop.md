# The standby of an empty table with thousands of ranges saturated its event loops

**Found by** a model-run test of the limits.

**How it showed.** With 3,900 ranges and keys of 4 KiB, each server of the standby used a core, another table's puts took 250 to 530 ms, and the copy advanced by 5 ranges a second.

**Cause.** Every response led to a step that routed all spans again, and each request copied one span. Spans that exceeded one request were polled without a pause. Equal keys were compared through iterators.

**Fix.** The keys stay grouped by the primary's servers until its map changes, and each request continues where the last one ended. A request asks for up to 64 states, and the primary sends those of the ranges that fit in the response.

**Cost.** A primary of release 0.3.0 still sends one state in each response.

**Test.** `StandbyCapacityScenarioTest.smallRangesShareTheRequestsOfTheirCopy`.
