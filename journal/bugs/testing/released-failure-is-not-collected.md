# The JVM retained an exception that a test had caught

- **Found by** CI on an overloaded machine: `RowWriterTest.thrownFailureIsReleased` failed in about one of ten runs of the client's suite on contended cores, and never alone.
- **Symptom:** a `WriteException` that a flush had thrown survived 100 garbage collections. In one captured failure, the workers were idle, and no field of the client or of a thread led to it.
- **Cause:** the test, not the client. When C1-compiled code catches an exception and its handler cache has no entry for that class, HotSpot's `exception_handler_for_pc_helper` stores the exception in `JavaThread::_vm_result`, which is a GC root.
  It stays there until the thread's next VM call that returns an object, such as an array allocation in the interpreter or the refill of an allocation buffer. The test's loop of collections allocated nothing.
  So the failure needs earlier tests that get the code after the catch compiled. `AbandonedReadTest` calls AssertJ's `catchThrowableOfType` often enough for C1 to compile it, with another exception class.
  Earlier tests of `RowWriterTest` normally add `FlushException` to the cache. We infer that contention delays a compilation until after them.
- **Evidence:** on Java 17, after 3,000 writes and 3,000 calls of `catchThrowableOfType` with a `RowshardException`, the next run of the test failed in 8 of 8 JVMs, and no other run did.
  In the four where we read the field, at its offset in `gHotSpotVMStructs`, it held the `FlushException`. We have not read it in a failure of the suite itself.
- **What failed:** we guessed that continuous collections starve a worker that still holds the failure, but pauses between them did not help.
- **Fix:** the test allocates after each collection, which overwrites the field. Its assertion and its number of collections are unchanged. There is no cost.
- **Test:** that one. After the same warm-up, it passed in 4 of 4 JVMs. It fails if `FailureStore` is changed to retain its released groups.
