# Servers use more than 150 MiB beyond `memory`

**Found by:** a model-run test of the storage fixes, which sampled `RssAnon` under load while it killed servers.

**Symptom:** The peaks, in MiB, exceed what the manual promised. A container with that limit would be killed; none was tested.

| `memory` | Promised | Load | Peak |
|---|---|---|---|
| 256 | 406 | Rows of 1 KB at 80 MiB/s | 456 (343 at a0193c9c) |
| 256 | 406 | Rows of 10 MB at 80 MiB/s | 529 |
| 256 | 406 | 32 clients that append to rows of 16 MB | 1,084 |
| 1,024 | 1,174 | 32 clients that append to rows of 16 MB | 1,783 |
| 1,536 | 1,686 | Rows of 1 KB | 1,447 (975 at a0193c9c) |

**Cause:** Not verified. The pre-touched heap grew from 40% of `memory` to 67-75%, replay pages wait off the heap without a reservation (`PageDecoder`,
`SegmentScan`), and `MaxDirectMemorySize` is at least 1,024 MiB.

**Open:** It was found too late for a safe fix. Those buffers and Netty's cached chunks need a bound first: a lower JVM limit alone would make allocations fail.

**Test:** `NodeConfigTest.heapAndDirectMemoryLimitsFitInTheDocumentedMemory` is expected to fail. It shows only that the JVM's limits allow 1,216 MiB with
`memory=256MiB`. No deterministic test shows the resident size, which depends on timing and on the allocators.
