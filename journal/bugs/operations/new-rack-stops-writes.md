# The first server of a second rack stopped all writes

**Found by** a model-run attempt to break the fixes of storage and memory.

**How it showed.** After an eighth server joined seven of another rack, every put failed with "the metadata is too large".

**Cause.** The new budget for ranges reserved the largest rack, which left the memory of one server.

**Fix.** The reserve is at most half of the servers, because no eviction more than doubles the survivors' load.

**Cost.** Such a cluster admits new ranges only up to half of its memory for them.

**Test.** `ServerRangeBudgetTest.firstServerOfASecondRackKeepsHalfOfTheCapacity`.
