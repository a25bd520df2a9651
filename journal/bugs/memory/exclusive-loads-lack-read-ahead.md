# A burst of keyed appends never finished within a short timeout

**Found by** the cluster simulation; a model-run review found the cause.

**How it showed.** Seeds 7009343 and 7016746 of a0193c9c failed with `NO_RECOVERY`: 64 appends needed 3.2 s against a timeout of 1.2 s.

**Cause.** With little load memory, each mutation got an exclusive round, and such rounds never read ahead, although they reserve 32 MiB.

**Fix.** Only a round whose first load needs all that memory for values is limited to one mutation.

**Cost.** An exclusive round with long cells may be repeated, as a shared one is.

**Test.** `LoadTest.readsAheadForMutationsThatExceedASharedRound`, which needs no seed: 1 round instead of 64.
