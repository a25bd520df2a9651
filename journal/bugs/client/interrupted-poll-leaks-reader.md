# Each interrupted poll leaked its reader's state

**Found by:** A model-run test of change streams, on real processes.

**Symptom:** 1,000 interrupted polls of 1,000 ranges retained 235 MiB until the client was closed.

**Cause:** The next poll closed the fetcher without completing its waiter, whose operation had a deadline of a year.

**Fix:** An interrupt cancels the poll's operation, which closes its fetcher. That fails any waiter and ends the copies of rows. `ChangeReader.close` closes the fetcher too.

**Cost:** None measured.

**Test:** `AbandonedReadTest`.
