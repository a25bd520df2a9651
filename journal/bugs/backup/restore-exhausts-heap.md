# Eight transfers of a restore exhausted a small server's heap

**Found by** a model-run test of the backup area, which restored 470 MB with `--transfers-per-server 8` onto loaded servers with `memory=256MiB`.

**Symptom.** Two of four servers exited with `OutOfMemoryError`.

**Cause.** A server admitted eight transfers whatever its heap. Each download holds two parts of 4 MiB, and no pool counted them.

**Fix.** `TransferLimiter` always admits the parts of one download. Further parts, also of uploads, reserve up to a third of the response pool. The job repeats a refused transfer in its next pass.

**Cost.** A server runs one download with `memory=256MiB`, five with the default, and eight from 2,688 MiB. Refusals add passes of at least 0.5 s each.

**Test.** `BackupServiceTest`.
