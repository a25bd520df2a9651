# Assumptions about libraries

The simulator replaces Netty, the file system and ZooKeeper, so it cannot find a wrong assumption about them. Each
assumption below was compared with source code: the source jars of ZooKeeper 3.9.6, lz4-java 1.14.1 and Netty 4.2.21
(`buffer`, `transport`, `transport-native-unix-common`), and the `src.zip` of JDK 25. Maven had no sources for Netty's epoll
transport or for protobuf, so other revisions of `EpollIoHandler` and `CodedInputStream` were read on GitHub. `SslHandler`
and the JDK's native code were not read.

## Wrong assumptions

| Assumption | What the library does | Change |
|---|---|---|
| ZooKeeper stops after a failed sync. | `SyncRequestProcessor` ends its thread, and its `shutdown()` then syncs again and acknowledges the same transactions. Linux reports a lost write once, so the second sync succeeds. The member then rejoins with the same open log. | `DurableSnapLog` makes the first failed append or sync final, and the coordinator exits. |
| A node ends when its event loop does. | `EpollIoHandler.run` rethrows an `Error`. Netty's executor logs it and ends the thread, without the uncaught exception handler. If that thread is a relay, heartbeats continue and no client is served. | `IoLoop.run` passes it to the abort handler. |
| `OutOfMemoryError` means a full heap. | LZ4's native code holds arrays in JNI critical sections, which block G1 before JDK 22. An allocation that is blocked three times fails, and `ExitOnOutOfMemoryError` ends the server. | Servers on those JDKs run with `-XX:GCLockerRetryAllocationCount=100`. JDK 25 refuses the option. |

The last one was reproduced outside the server, with its JVM options on JDK 17 and three cores: a 614 MiB heap with 200 MB
live, eight threads that compress 16 KiB arrays, and eight that allocate arrays of 16 KiB and sometimes 4 MiB. The program
ended with `OutOfMemoryError` after 2 s and after 9 s. With the option, it completed its one run of 15 s. No server has been
seen to fail this way. The pure Java codec would avoid critical sections too, but would change the cost of every flush.

## Assumptions that hold

| Library | Assumption | Evidence |
|---|---|---|
| Netty | `wakeup` is not lost when a task arrives just before the poll. | The handler publishes its deadline and then checks `canBlock` again. |
| Netty | A pooled buffer's `nioBuffer` shares its memory, so LZ4 and protobuf write in place. | `PooledByteBuf` returns a slice. No composite buffer, which would be copied, is a target. |
| Netty | A refused connection is recognized in every locale. | The native transport puts the error number, `(-111)`, in the message. |
| Netty | Pending bytes never understate the queued responses. | A frame counts in full until its last byte is written, and the queue that TLS uses reports to the same counter. |
| lz4-java | Damaged input cannot write out of bounds. | Both users call the safe decompressor with the exact output length, after a CRC32C check and a bound on that length. |
| lz4-java | A killed node leaves no growing garbage. | Each start deletes extracted libraries that are older than an hour. |
| protobuf | A parsed message does not refer to its frame. | `parseFrom(ByteBuffer)` treats the buffer as mutable, and aliasing is off. |
| protobuf | No size limit is reached before the frame limit. | The default is 2 GiB, and the recursion limit is 100. |
| JDK | Direct I/O works with 4 KiB alignment, or is detected at startup. | The JDK checks the position against the file system's block size, so the probe's read at offset 4,096 fails where that is larger. |
| JDK | `ATOMIC_MOVE` replaces its target. | It calls `rename(2)`. |

Reading Rowshard's own callers showed that short reads and writes are repeated, that no thread of a server is interrupted,
that a log or run whose write fails accepts no further write, and that each new name is synced before it is relied on. The one
exception was `export`, which renamed its file without a sync.

## Not changed

- Under the JDK's selector, which is used where the native transport does not load, a refusal is recognized by the English
  word in the message. In another locale a dead server is evicted after the silence timeout instead of at once.
- A frame above 16 KiB retains its whole receive buffer, of up to 512 KiB, while it waits for the server's loop. The relay's
  limit counts only the frame.
