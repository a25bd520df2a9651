# A server disconnected clients that were reading

**Found by** a model-run test of the core.

**How it showed.** Eight gets of 10 MB needed 13 s on a link of 50 Mbit/s. Seven were disconnected repeatedly, and timed out.

**Cause.** With scarce response memory, a client had to read all its responses within 5 s. Netty also counts a frame as pending until its last byte has left.

**Fix.** Any 4 KiB that the client reads renew the deadline, also within a frame.

**Cost.** Slow readers hold response memory for longer.

**Open.** In a model-run attempt to break this, eight of them made a fast client's gets of 10 MB time out. The fix stays, since without it no slow reader finished. Sending large cells in pages
was not tried. `slowReadersLeaveMemoryForAFastClientsLargeResponse` is expected to fail.

**Test.** `AdmissionTest.scarceMemoryDisconnectsNoClientThatReadsSlowly`.
