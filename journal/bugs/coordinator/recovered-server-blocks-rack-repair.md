# A recovered server kept its rack unused for minutes

**Found by** a model-run power-cut check with four servers in three racks, on an overloaded machine.

**Symptom.** After two evictions for slowness, `waitUntilReplicated` timed out for over 100 s, with up to 460 files on fewer racks than were available.

**Cause.** The coordinator listed a server as slow until it had regained its whole capacity, which takes a quarantine and 60 s more. Placement prefers two racks to a listed server.
If that was the only server of its rack, all new files lay in two racks and none was repaired, although its delay was normal. File moves, which were suspected first, had no part.

**Fix.** A server with a normal delay is not listed if the unlisted servers need its rack. One that is still slow stays listed, and `status` reports the files meanwhile.

**Test:** `RackScenarioTest.onlyServerOfARackHoldsFilesAgainOnceItsDelayIsNormal`.
