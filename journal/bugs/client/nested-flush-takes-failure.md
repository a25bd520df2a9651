# `flush` returned normally after a failed write in a task of the common pool

- **Found by** a model-run test of the core.
- **Symptom:** an asynchronous stage started one `CompletableFuture.runAsync` task per event, which wrote and flushed. With all servers down, 11 of 20 flushes returned normally, and their increments were absent. a0193c9c does the same.
- **Cause:** on a worker of the common pool, `CompletableFuture.get` runs the worker's queued tasks inside the wait. Failures are reported by thread, so the innermost task's flush took those of all outer ones. With 256 spare threads blocked, the same wait throws `RejectedExecutionException`, also in `write` after the mutation is buffered.
- **Fix:** the blocking calls of the client and the HBase adapter wait through `FutureWaits`, which runs no task. So do `join` and `get` of the futures of writes and gets. A wait for a derived stage or any other future, still can, and the client cannot tell the tasks of one thread apart; the manual says so.
- **Test:** `RowshardClientTest.flushInTheCommonPoolThrowsTheFailureOfItsOwnTask`, `closingResourcesInTheCommonPoolRunsNoOtherTask`, for a wait that the first fix missed, and `FutureWaitsTest`.
- **Second fix:** a wait for any other future could still run a task that took the failure. The outer flush now [throws it again](../../design/client/flush-failures.md#one-owner-for-each-failure). `RowshardClientTest.flushInTheCommonPoolThrowsItsFailureAfterAWaitForAnotherFuture` and `MutatorFailuresTest` test that.
