# JanusGraph could not open a graph with several bootstrap servers

**Found by:** A model-run test of the clients and connectors, on real processes.

**Symptom:** `open` failed with "Invalid bracketed host/port".

**Cause:** JanusGraph parses the value as a list, and passes on its text, `[a, b, c]`.

**Fix:** `ConnectionSettings` strips brackets that enclose the whole value.

**Test:** `TableCallTest.bootstrapServersMayHaveTheBracketsOfAList`.
