# A client's pause extended a write's deadline

- **Found by** a model-run test of the client area, which sent SIGSTOP to a client while it built requests.
- **Symptom:** `UNKNOWN` puts were applied 10 s after a timeout of 2 s, and replaced another client's values.
- **Cause:** the remaining time came from one clock read, and was added to a later one. A write could also inherit the deadline of a later write that had failed
  as unknown. The history checker added every pause to every deadline of the session, and the simulator pauses only between steps.
- **Fix:** the deadline is converted from the write's absolute expiry, and only earlier writes raise it. In the checker, a pause excuses only the outcomes that
  it overlaps.
- **Test:** `WriteDeadlineTest`, `HistoryCheckerTest.pauseDoesNotPermitALateWrite`, and `ClientPauseScenarioTest`, in which the checker reports `LATE_WRITE` for
  all three seeds without the fix.
