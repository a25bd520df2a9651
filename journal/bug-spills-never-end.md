# After a short shortage, servers keep spilling marks that fit

**Found by** a model-run attempt to break the fixes of session memory.

**Symptom.** Live marks took 80% of the pool. After a shortage of 8 s, servers went on flushing 450 ranges a second instead of 22. Batches took up to 2.5 s, and none failed.

**Cause.** A reload leaves a quarter of the pool free for outcomes, so each one spills another live range.

**Open.** No fix was tried. A reload could skip the spill if all of the server's spilled marks fit. Spills stay, because the lockouts that they end were worse.

**Test.** `SessionMemoryTest.marksThatFitAreReloadedWithoutASpill` is expected to fail.
