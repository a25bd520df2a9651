# With TLS, the loss of a standby blocked the leader

**Found by:** a model-run test of the coordinator area, which cut off a slow standby during an eviction.

**Symptom:** The leader resigned, and no coordinator was active for minutes.

**Cause:** A full send buffer blocked a write that held the `SSLSocket`'s lock. The leader's own thread waited for that lock in `close`, so it never reached the
election.

**Fix:** Leaders and followers close sockets on another thread. The leader's sockets also have a linger time of 0, with which `close` ends the blocked write.

**Test:** `StalledMemberTest.leaderContinuesWhileTheCloseOfAFollowersSocketBlocks`.
