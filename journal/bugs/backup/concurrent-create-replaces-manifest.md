# Two concurrent backups succeeded, and one was lost

**Found by** a model-run test of backups.

**How it showed.** Two clusters backed up snapshots of one name to one location at once. Both exited with 0, and one manifest remained.

**Cause.** The job checked the name, and then wrote unconditionally.

**Fix.** A new manifest is created with a hard link, or with `If-None-Match: *`. After a conflict, the next pass checks whose it is. The parts' directory is also synced before the manifest, because a killed server may have renamed a part without that.

**Cost.** A directory needs hard links, and a bucket conditional writes.

**Test.** `BackupScenarioTest.manifestThatTheLastCheckDidNotSeeIsNotReplaced`.
