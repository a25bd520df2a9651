# A draining primary's stream reported a watermark beyond writes that it delivered later

**Found by** a model-run test of standbys.

**How it showed.** The link was cut during a switchover. The former primary's watermark passed a write of its successor by 5 s, and the same reader later received that write.

**Cause.** Only the roles of a standby limited the watermark.

**Fix.** A draining table gives its readers the watermark 0, and they keep their highest one.

**Cost.** A new reader has no watermark until the switchover ends.

**Test.** `StandbyStreamScenarioTest.watermarkOfADrainingPrimaryPrecedesTheWritesOfItsSuccessor`.
