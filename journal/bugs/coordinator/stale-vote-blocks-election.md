# A vote from before a restart on an old disk blocked the election

**Found by:** a model's run of `RandomFaultTest` with seed 111.

**Symptom:** All three coordinators ran, one with current metadata, and none was elected.

**Cause:** A candidate restarted on an old disk during an election. Another member still repeated its earlier vote, which all three adopted for its high zxid.
Each then objected to the candidate's present metadata, and no member lowers its vote within a round.

**Fix:** A member that adopts a vote for itself with another epoch or zxid than its own starts a new round, which discards all earlier votes.

**Test:** `StaleVoteTest`.
