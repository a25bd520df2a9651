# A few servers keep their backlog after a restart, while the others have caught up

- **Found by** a run on 30 machines, in which all nodes lost power at the full rate.
- **Symptom:** the median write was fast 15 s before the p99. Two to four servers kept their ranges and a backlog of up to 30 s, and failed most of the writes that timed out. With the faster catch-up of later runs, the last of 30 servers ended 3 s after the others, but one of 12 with TLS still fell 27 s behind.
- **Cause:** the health policy sees only the delay inside a server, which admission bounds. A server that saves twice the mean rate is also exempt from shedding.
- **Open:** shedding and evicting for the backlog's age [made the restart slower](../../design/failover/eviction-cost.md#taking-ranges-from-a-server-that-is-behind), and was removed.
- **Test:** `CatchUpTest.serverThatStaysBehindLosesRanges`, an expected failure.
