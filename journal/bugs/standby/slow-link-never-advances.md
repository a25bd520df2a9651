# On a slow link, a standby repeated requests that were too large

**Found by** a model-run test of standbys.

**How it showed.** At 1 Mbit/s, the link carried 17 MB in 135 s, and the standby applied nothing.

**Cause.** The limit of a response depended only on memory and demand. Twelve responses of up to 4 MiB timed out together, and were requested again at the same size.

**Fix.** A window for each pair of servers starts at 64 KiB, doubles while responses are fast, and halves after a slow one or a timeout. A call's timeout grows with its limit, because a large cell cannot be divided.

**Cost.** After a start or an outage, up to twelve round trips pass before responses have their full size.

**Test.** `StandbyCapacityScenarioTest.copyAdvancesWhileLargeResponsesTimeOut` and `ResponseLimitTest`.
