# A purge of a table that an earlier release restored omitted its source's snapshots

**Found by** a model-run test of the operator area, which upgraded after `backup restore --suffix`.

**How it showed.** The purge succeeded while a snapshot held the deleted value.

**Cause.** Such a table has no `origin_name`.

**First fix.** Its expiry pause starts at the time of the restored snapshot, so each table of a snapshot with that time counted as a possible source.
That failed once the snapshot was deleted, and a migration could not have recovered the name either.

**Fix.** The guess is deleted. A table of unknown origin is related to every snapshot, and the error names `table alter --origin`, which ends that state.
The command takes a name and not an ID, so that it also reaches the snapshots of a dropped table. It can be repeated, because a misspelled origin would hide the source again.

**Limit.** The record of a dropped table is pruned, so its purge names only the snapshots that existed at the drop.

**Test.** `UnknownOriginScenarioTest`.
