# JanusGraph kept one half of removed edges

**Found by:** A model-run test of the clients and connectors, on real processes.

**Symptom:** Of 100,000 edges that a consumer removed while their producer was still committing, over 1,000 remained at their targets.

**Cause:** JanusGraph orders writes by timestamp. The consumer's delete could arrive before the producer's older put, and left nothing that hid it.

**Fix:** In a table with JanusGraph's families, `JanusGraphWrites` sends puts and deletes as compounds that use delete markers. A marker is a
tombstone whose value is the delete's timestamp. Only the evaluation of such a compound reads it, so all other writes are unchanged, and a hidden put
is never stored. While compactions dropped markers like other tombstones, 29 to 76 edges still remained. They now keep them for the longest delivery
timeout, one hour. A purge first dropped them at once, and so allowed the same bug.

A purge now keeps them too. Each manifest records the newest marker that its purge kept, and the coordinator reports the purge as incomplete until an hour after that.
`--resume` then rewrites the table again and disregards the markers of later deletes; otherwise no purge of a graph with continual deletes could succeed.
Holding the range's purge for the hour needed no new field, but would have ended in a timeout without a cause.

**Cost:** JanusGraph's puts now read their columns and retain an outcome. Markers do not count as garbage, so the space of a graph's deleted cells is
reclaimed later. The compound's first byte has a new flag.

**Test:** `DeleteMarkerTest`, `PurgeScenarioTest.purgeIsIncompleteWhileADeleteMarkerHidesDelayedPuts` and `TableCallTest.graphDeleteHidesAnOlderPutThatArrivesLater`.
