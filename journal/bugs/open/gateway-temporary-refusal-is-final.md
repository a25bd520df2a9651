# A temporary refusal through a gateway is not retryable

**Found by** a model-run review of the documented limits.

**Symptom.** With full disks or a wrong clock, an outcome is `REFUSED` without `retryable`, so Python fails the write at once instead of retrying it for its timeout. The write is reported, and has no effect.

**Cause.** Servers answer `DENIED` for a missing grant too, and the Java client maps all of these to `REFUSED`.

**Open.** No fix was built. It needs separate outcomes in the servers' protocol, since matching their messages would break with any rewording.

**Test.** Expected to fail: `MutationsTest.temporaryRefusalIsRetryable`.
