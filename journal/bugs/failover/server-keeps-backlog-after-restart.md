# A few servers kept their backlog after a restart, while the others were idle

- **Found by** a run on 30 machines, in which all nodes lost power at the full rate.
- **Symptom:** the median write was fast 15 s before the p99. Two to four servers kept their ranges and a backlog of up to 30 s, and failed most of the writes that timed out.
- **Cause:** the health policy saw only the delay inside a server, which admission bounds. A server that saved twice the mean rate was also exempt from shedding.
- **Fix:** a server that is [far behind the others](../../design/failover/eviction-cost.md#decision) sheds load, or is evicted if that costs less.
- **Cost:** the balancer later moves those ranges back.
- **Test:** `CatchUpTest`.
