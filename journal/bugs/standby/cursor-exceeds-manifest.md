# A standby's range never opened again after a primary with long keys had split

**Found by** a model-run test of the limits.

**How it showed.** The primary split into 200 ranges with keys of 4 KiB. The coordinator refused the manifest of the standby's single range, and closed its owner's log over once a second.

**Cause.** The cursor has a span with both keys for each range of the primary, and nothing bounded it.

**Fix.** A range splits at the bounds of its spans once the cursor has 64 KiB, logs no page beyond 192 KiB, and does not merge above 16 KiB. A larger cursor from the records of release 0.3.0 is stored with its last spans replaced by a new copy. Storing the cursor in a run was rejected: it needs a new format, and each read visits all spans of its range.

**Cost.** While its cluster admits no further range, such a range stops following, and `replication status` says so.

**Test.** `StandbyCapacityScenarioTest.rangeSplitsBeforeItsCursorExceedsItsManifest` and `CursorLimitsTest`.
