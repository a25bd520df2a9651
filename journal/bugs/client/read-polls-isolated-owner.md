# A read waited for its isolated owner to report its own eviction

- **Found by** running `TableChangeScenarioTest.ownerWithOldOptionsExpiresNothingThatNewOptionsKeep` on 30 seeds, of which four timed out.
- **Symptom:** a get retried at a server without a coordinator for 30 s, although its range had a new owner after about 11 s.
- **Cause:** the client polled a random server for an eviction, for 32 s. If that was the isolated owner, its map never changed.
- **Fix:** a server that has refused a read for 2 s is avoided as a source of the map, which also ends a poll that it holds.
- **Test:** `TableChangeScenarioTest.readsThatAPartitionedOwnerRefusesFollowItsEviction`.

The first test also failed on two seeds because its command went through the partitioned owner, and arrived after the cell had expired. Its partition now starts when the command arrives.
