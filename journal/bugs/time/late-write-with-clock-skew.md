# An unknown write applied over 2 s after its timeout

**Found by** a developer who reduced the history checker's allowance for late writes, of 4.1 s, to the promised 2 s.

**Symptom.** In the simulator, all clocks were within 200 ms of the true time. Two of eight were then set back, which moved the vote by 400 ms.
A held put that had failed as `UNKNOWN` was saved 2.1 s after its timeout, in three of three seeds.

**Cause.** The client added the whole 2 s to its estimate of the cluster time. Any lag of the server's estimate extended the promised period.

**Fix.** The client adds 1 s, and leaves 1 s for that lag.

**Cost.** A client whose estimate is over 1 s behind the server's gets a refusal just before its timeout. That took a lag of 2 s before.

**Remaining, from reading.** The estimates can differ by more than 1 s if a server's only measurement took nearly 1 s and the vote also moves.

**Test.** `LaggingTimeScenarioTest`.
