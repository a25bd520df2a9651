# An evicted server held its clients' map polls

**Found by** a model's run of `TableChangeScenarioTest.ownerWithOldOptionsExpiresNothingThatNewOptionsKeep` with 40 seeds. It was reproduced in the simulator only.

**Symptom.** In 7 seeds a get timed out with "this server does not own range", 20 s after the range had opened elsewhere.

**Cause.** The client's poll for an eviction had gone to the owner, which was cut off from the coordinators. It received no new map, but answered keep-alives.

**Fix.** A server answers all polls when its log closes, and holds one for at most 2 s while it has no log. The client then asks another server.
A refused read also avoids its own owner, but a poll can wait at any server that is cut off.

**Cost.** One more location request for each such poll. A server that is cut off holds polls until it notices its fence, up to 5 s after the eviction.

**Test:** `ImpairedOwnerScenarioTest.evictedServerWithoutACoordinatorEndsItsClientsMapPolls`.
