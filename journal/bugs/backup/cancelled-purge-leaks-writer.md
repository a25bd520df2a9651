# A cancelled purge blocked every later purge

**Found by:** a model's run of 40 simulation seeds, before the release of hashed idempotency keys.

**Symptom:** `table purge` timed out on every attempt, because one server was "finishing its earlier compactions".

**Cause:** The nested job that writes hashed keys passes its writer to the purge after it has reported its result. If the range had closed meanwhile, that report ended
the purge first, and nothing closed the writer. Its file ID held back the server's file ID floor.

**Fix:** A job that has failed closes such a writer at once.

**Test:** `CancelledPurgeTest`.
