# A crash during a metadata snapshot damaged an intact coordinator

**Found by:** a model-run test of the power area, which killed a standby as it finished a snapshot.

**Symptom:** The restarted standby reported a digest mismatch, and two coordinators elected no leader.

**Cause:** The tree changes while it is serialized, and a member applies a committed transaction before its own log has it. The snapshot held a part of a
transaction that no log completed. ZooKeeper also loads a `snapshot.*.tmp` file.

**Fix:** `PendingSnapshot` writes under a name that ZooKeeper ignores, and renames the file once the synced log has every transaction that had started by the
end of the serialization.

**Test:** `PeriodicSnapshotTest`.
