# With TLS, the active coordinator's wrong clock locked servers out

**Found by:** a model-run test of the coordinator area, which set that clock back two days.

**Symptom:** Restarted servers could not rejoin, and writes failed.

**Cause:** Certificates were validated by the local clock, and start one day before their issue. Open connections kept the term alive.

**Fix:** `ChainValidator` never validates a chain at a time before its start. This also covers certificates that are already issued, which an earlier start
would not. For a clock that is ahead, a leader resigns if its certificate has expired by its clock and a standby's has not.

**Cost:** A certificate that another authority postdates is accepted early. A clock beyond a peer's expiry still refuses that peer: the handshake cannot tell it
from a real expiry.

**Test:** `CertificateStartTest`, `IsolationMonitorTest`.
