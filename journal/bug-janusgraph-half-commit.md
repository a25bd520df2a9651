# JanusGraph committed half of a large transaction

**Found by:** A model-run test of the clients and connectors, on real processes.

**Symptom:** Removing a vertex with 70,000 edges, or adding 20 MB of edges to one, failed for that row and changed the others.

**Cause:** Each HBase mutation became one Rowshard mutation, which has at most 16 MiB and, if it is evaluated, 65,536 columns.

**Fix:** `JanusGraphWrites` sends such a put or delete in parts. Other tables keep the refusal, because their programs may rely on a row's atomicity.
Checking a batch first would not help, because one commit has several batches. A key above 4 KiB or a column above 1 KiB still fails only its own row.

**Second fix:** Family names alone selected the parts, from 4,096 columns or 1 MiB on, so any table with those names silently lost row atomicity, and a refused timestamp stored the other parts.
Parts now need `rowshard.janusgraph.split.writes`, and start at the real limits. The part with the highest timestamp goes first, and each waits for the previous one. A setting for the delete markers too
would have revived edges in every graph that lacks it, without an error, so family names still select those.

**Cost:** A reader can see a part of a change above the limits, and a crash can leave one.

**Test:** `TableCallTest.graphWritesExceedTheLimitsOfAMutation`. `familyNamesAloneDoNotSplitAWrite` and `graphPutAboveTheLimitsOfAMutationIsAtomic` test the second fix.
