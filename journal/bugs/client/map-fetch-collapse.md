# A slow client never learns of a rack's loss

**Found in** the run on 300 servers, where two starved generators failed 5,072 writes. We first suspected the write path. It was not the cause: their write requests fell to a quarter,
and they sent 1,133 bytes for each saved row. But 5,047 of the failures were in one generator, whose errors named servers of the lost rack 30 s after the eviction, and whose clients kept sending a map request every 2 s.

**Cause.** The map update for 20,000 ranges has about 1 MB. A fetch had a fixed timeout, and five rules replaced a poll after 0.1 to 0.8 s. The answer to a replaced fetch still
crossed the network, and was then discarded. Once replies took longer than those rules, no answer was ever applied, and the copies filled the link.

**Fix.** `Locator` applies a late answer, and the call's timeout measures progress. `ReplacedFetches` postpones a new request while an answer is arriving, or is younger than twice the client's usual reply time.

The figures are simulated: 30 servers, an update of 900 KB, and about 1,900 writes. There were five seeds before and three after.

| Reply delay; bandwidth | Before: copies received | Failed writes | After: copies | Highest latency, s | Failed |
|---|---|---|---|---|---|
| 0; 300 KB/s | 20 | 1,244 to 1,337 | 1.1 | 4.1 | 0 |
| 1 s; unlimited | 2 to 53 | 0 | 1 to 3 | 4.1 | 0 |
| 2 s; unlimited | 86 to 110 | 110 to 216 | 1 to 2 | 9.7 | 0 |
| 2 s; 100 KB/s | 6 | 1,291 to 1,415 | 1 to 2 | 25.8 | 0 |

The remaining copies answer polls that were pending at the eviction. A client cannot cancel them without closing a connection that carries writes.

**Test.** `SlowMapTest`.
