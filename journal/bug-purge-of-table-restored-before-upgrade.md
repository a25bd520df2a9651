# A purge of a table that an earlier release restored omitted its source's snapshots

**Found by** a model-run test of the operator area, which upgraded after `backup restore --suffix`.

**How it showed.** The purge succeeded while a snapshot held the deleted value.

**Cause.** Such a table has no `origin_name`.

**Fix.** Partial. Its expiry pause starts at the time of the restored snapshot, so `LegacyOrigins` takes each table of that snapshot as a possible source.
Once that snapshot is deleted, nothing stored names the source. Counting every snapshot of the cluster instead would make each purge of the table fail for as long as any other table has snapshots.

**Cost.** Snapshots of the other tables of that snapshot are named too.

**Test.** `LegacyOriginsTest`, of which `relationOutlivesTheRestoredSnapshot` is expected to fail.
