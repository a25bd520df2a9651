# Large cells fragmented a small heap

**Found by** the developer who fixed the memory pools, with twelve clients that put and appended to 15 MiB of cells on servers with `memory=288MiB`.

**Symptom.** A server exited with `OutOfMemoryError` although a full collection had left only 97 of 192 MiB in use.

**Cause.** On JDK 17, G1 does not move large arrays, so no gap was wide enough for another copy of a cell.

**Fix.** A server whose heap is below 320 MiB uses the serial collector. The same load then ran for a minute, through kills of each server, with up to 131 MiB live.
With G1, it also passed at a heap of 256 MiB.

**Cost.** Pauses of up to 180 ms under that load, on a busy machine.

**Test.** `NodeConfigTest.smallServerGetsACollectorThatCompactsLargeArrays`.

Concurrent large rows [exhausted that heap](large-appends-exhaust-heap.md) in a later test.
