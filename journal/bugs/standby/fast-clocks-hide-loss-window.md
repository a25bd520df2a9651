# With the clocks of both clusters ahead, the loss window started in the future

**Found by** a model-run test of the documented limits, on real processes.

**How it showed.** With both clusters 10 minutes ahead, `promote --force` printed a window that started 10 minutes after a lost write.

**Cause.** The window was the earlier of the two clusters' times, and both were wrong.

**Fix.** The report also has the ages of the window and the watermark, by monotonic clocks. The client subtracts them from its own clock, and takes that result if it is over 1 s earlier.

**Cost.** A client whose clock is behind reports an earlier window than necessary.

**Test.** `StandbyClockScenarioTest.lossWindowContainsTheLostWriteIfBothClustersAreAhead`.
