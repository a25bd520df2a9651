# A full cluster kept each range's last change file

- **Found by** a model-run test of change streams.
- **Symptom:** writes keep failing, although retained changes take a fifth of the disks.
- **Cause:** `RangeChanges` drops half of the files, rounded down.
- **Fix:** the last file goes once it is older than a retention that halves every 3 s while the cluster stays full. So the oldest changes of all ranges go first. Rounding up would erase every stream within seconds of a brief shortage.
- **Cost:** a cluster that stays full for over a minute loses all flushed changes, so readers and standbys that lag must copy again.
- **Test:** `StreamIsolationScenarioTest.fullClusterDropsARangesOnlyChangeFile`.
