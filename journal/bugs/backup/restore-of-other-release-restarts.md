# A restore that another release had begun did not resume

**Found by:** A model-run test of upgrades.

**Symptom:** The repeated command started again, and left the first `restore-...` snapshot.

**Cause:** The snapshot's name hashes the serialized manifest, and protobuf writes unknown fields last.

**Fix:** Without a snapshot of its own name, a restore continues an incomplete one whose tables, bounds and run summaries equal the manifest's. A new hash would not have found the snapshots of released commands.

**Cost:** One more request in each pass.

**Tests:** `BackupScenarioTest.restoreThatAnotherReleaseBeganResumes`.
