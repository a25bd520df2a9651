# Expired reads kept their slots in the gateway

**Found by:** A model-run test of the connectors, on real processes.

**Symptom:** 32 threads with a deadline of 0.25 s read one unreachable range. The gateway then had 1,024 open calls, and refused every caller.

**Cause:** gRPC delivers `onCancel` after the call's current callback, which blocked for the gateway's timeout. Scans, cursors, blocked writes and the wait for memory did the same.

**Fix:** A call's cancellation interrupts its thread. An interrupted blocking read, and a closed scanner or reader, now end their operation in the Java client, where they would otherwise have accumulated.

**Cost:** A listener for each callback, and one more stage for each operation of the Java client.

**Test:** `test_cancelled_calls_release_their_slots` and `AbandonedReadTest`.
