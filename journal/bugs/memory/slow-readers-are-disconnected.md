# A server disconnected clients that were reading

**Found by** a model-run test of the core.

**How it showed.** Eight gets of 10 MB needed 13 s on a link of 50 Mbit/s. Seven were disconnected repeatedly, and timed out.

**Cause.** With scarce response memory, a client had to read all its responses within 5 s. Netty also counts a frame as pending until its last byte has left.

**Fix.** Any 4 KiB that the client reads renew the deadline, also within a frame.

**Second bug.** In a model-run attempt to break this, eight slow readers held the response memory, and a fast client's gets of 10 MB timed out.
`ClientAccount` now measures how much each connection reads in a second. The unread responses of slow ones count only against slow ones, up to the size of the pool.
Disconnecting them for a waiting client would have let them displace each other again. A connection that reads nothing gets no such exemption.

**Cost.** Slow readers can hold a further 1/16 of `memory`, off the heap.

**Remaining risk.** A new connection counts as fast until it has been slow, so a burst of new slow connections delays large gets until their first responses are read.

**Tests.** In `AdmissionTest`: `scarceMemoryDisconnectsNoClientThatReadsSlowly`, `slowReadersLeaveMemoryForAFastClientsLargeResponse`, `slowReadersHoldAtMostTwiceThePool` and `slowReaderExceedsThePoolOnlyAfterItHasBecomeFast`.
