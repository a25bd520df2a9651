# After a short shortage, servers keep spilling marks that fit

**Found by** a model-run attempt to break the fixes of session memory.

**Symptom.** Live marks took 80% of the pool. After a shortage of 8 s, servers went on flushing 450 ranges a second instead of 22. Batches took up to 2.5 s, and none failed.

**Cause.** A reload leaves a quarter of the pool free for outcomes, so each one spills another live range.

**Fix.** `SessionMemory` counts the memory that its spilled marks would take. Once they all fit, a reload requests no spill. They must fit beside the largest requirement that
waited for spills in the last 10 s, or reloads would take that memory before the write or split is repeated. A new session that has a free slot requests no spill either.

**Remaining risk.** The spilled marks of crashed clients count until they expire, also in ranges that nobody writes. A reload doubles a table that is exactly full.

**Tests.** `MarkShortageScenarioTest`, and in `SessionMemoryTest`, `marksThatFitAreReloadedWithoutASpill`, `reloadsLeaveMemoryForOutcomesUntilAllSpilledMarksFit` and `reloadsLeaveMemoryForTheRetryOfARefusedWrite`.
