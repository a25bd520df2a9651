# A repeated `CopyTable` restores a deleted row

- **Found by** a model-run test of the clients and connectors.
- **Symptom:** an application deletes a row of the target, and the same copy runs again. The row is back. On HBase, the delete's marker hides the older cells until the next major compaction, after which the row returns there too.
- **Cause:** a delete hides exactly the earlier writes, and stores no timestamp for later ones.
- **Why no change of the jobs can fix it:** once a merge has dropped the delete, the target equals one that never had the row, for which the job must write it. Before that merge, a row's tombstone has only its write time, and a delete of a family or up to a timestamp that finds no cell stores nothing. The delete must therefore store more.
- **Why no refusal can fix it:** a target whose rows were all deleted equals a new one. Refusing a target that has rows would break incremental copies and the retry of a failed map task. A mark of an earlier copy could refuse the second job, but also the repetition of an interrupted one, which HBase's own procedure needs.
- **What a fix needs:** JanusGraph's markers cover only named columns, and last an hour. Rows and families need a new kind of entry in logs, runs and standby pages. Every HBase delete would leave one, every put with a timestamp would have to read it, and each purge would be incomplete while one holds a deleted row key. It would also reverse the documented rule that a delete hides no later put. That is a feature.
- **Test:** `ImportWritesTest.rowStaysDeletedAfterItsMarkerHasBeenWritten`, which is expected to fail.
