# Ranges move in vain if reads hang on two servers and fail on all others

**Found by** a model-run test of the core. Disk reads hung on two of five servers and returned `EIO` on three. Writes worked.

**Symptom.** Unreadable ranges moved and could not open again, so after 30 s nearly all puts timed out. With three hung servers, no range moved.

**Cause.** `OpenFailurePolicy.isAffectedByWideStall` needs three stalled servers, and a read error is no stall.

**Fix.** An open range does not move to a server that has unreadable ranges itself.

**Test.** `FailureDetectionTest.unreadableRangesStayWhileTwoServersAreStalledAndAllOthersFailReads`.
