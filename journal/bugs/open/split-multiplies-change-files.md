# Each part of a split copies the shared change files whole

- **Found by** a model-run test of disks.
- **Symptom:** after a split into 64 parts and one replaced disk, the files grow from 750 MiB to over 1.4 GiB, and fill the cluster.
- **Cause:** every part repairs or merges the inherited files by itself, and does not trim them.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: never merge inherited change files, and repair them by filtering.
- **Test:** `SharedFileScenarioTest.repairKeepsAboutOneCopyOfASharedChangeFile`, an expected failure.
