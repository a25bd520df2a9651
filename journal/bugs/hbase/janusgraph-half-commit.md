# JanusGraph committed half of a large transaction

**Found by:** A model-run test of the clients and connectors, on real processes.

**Symptom:** Removing a vertex with 70,000 edges, or adding 20 MB of edges to one, failed for that row and changed the others.

**Cause:** Each HBase mutation became one Rowshard mutation, which has at most 16 MiB and, if it is evaluated, 65,536 columns.

**Fix:** `JanusGraphWrites` sends such a put or delete in parts. Other tables keep the refusal, because their programs may rely on a row's atomicity.
Checking a batch first would not help, because one commit has several batches. A key above 4 KiB or a column above 1 KiB still fails only its own row.

**Second fix:** Family names alone selected the parts, from 4,096 columns or 1 MiB on, so any table with those names silently lost row atomicity, and a refused timestamp stored the other parts.
Parts now start at the real limits. The part with the highest timestamp goes first, and each waits for the previous one.

**Tried and removed:** a setting that permitted parts, with a refusal by default. A graph with the settings of 0.2.0 then failed to remove a vertex with 70,000 edges, after earlier batches had removed 9,800 of them
from the other vertices only. That is the original bug. The setting protected only a program that uses JanusGraph's family names and needs the refusal of a write above the limits.

**Cost:** A reader can see a part of a change above the limits, and a crash can leave one.

**Test:** `TableCallTest.graphWritesExceedTheLimitsOfAMutation`. `graphPutWithinTheLimitsOfAMutationIsOneMutation` and `graphPutAboveTheLimitsOfAMutationIsAtomic` test the second fix.
