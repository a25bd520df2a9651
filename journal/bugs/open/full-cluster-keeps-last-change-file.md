# A full cluster keeps each range's last change file

- **Found by** a model-run test of change streams.
- **Symptom:** writes keep failing, although retained changes take a fifth of the disks.
- **Cause:** `RangeChanges` drops half of the files, rounded down.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: drop by age. Rounding up would erase every stream within seconds of a brief shortage.
- **Test:** `StreamIsolationScenarioTest.fullClusterDropsARangesOnlyChangeFile`, an expected failure.
