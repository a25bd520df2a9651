# A pending write reaches a new table that lacks its family

**Found by:** A model-run attempt to break the HBase adapter's fixes.

**Symptom:** A put is pending while its table is dropped, and a table of that name is created or restored without its family. The put is saved, and reads return
its cell.

**Cause:** The client routes pending writes to the new table, which has no fence. From reading, `Schemas.renewLease` also permits any family while a name has no
table, as during a truncation.

**State:** Open; no fix was implemented. A `min_write_version` on every new table would fail valid writes for up to 5 s after a drop with Rowshard's own tools,
which wait for no schema lease. An exact fix needs servers to know a new table's families, or the adapter to validate a write again, in order, when its table ID
changes.

**Test:** `SchemaChangeTest.bufferedRowDoesNotReachATableThatIsCreatedAgainWithoutItsFamily`, which is expected to fail.
