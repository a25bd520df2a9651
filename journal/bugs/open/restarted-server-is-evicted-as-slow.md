# A server that has just restarted is evicted as slow on a busy machine

- **Found by** the CI job `upgrade`, which failed in two of three full runs, at load averages of about 130 and 55 on 32 cores. It passed beside four other jobs.
- **Symptom:** a second after its restart, a server's loop was 409 ms late, and it was evicted with `SEVERE_DELAY`. It still had no range when the check's `undrain` timed out after 60 s. No write was lost.
- **Cause:** a cold process that waits for a CPU looks like a slow server. An evicted server passes a quarantine and then regains its capacity within 60 s, which together exceed that timeout. The health policy and the balancer are those of 0.3.0. Why the server had no range at all after 60 s was not established.
- **Open:** the product is unchanged, and so are the check's load, seed and limits. CI now runs that job alone, so it no longer covers an upgrade on starved cores.
- **Test:** none yet.
