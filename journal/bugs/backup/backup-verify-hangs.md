# `backup verify` waited forever for a hung location

**Found by** a model-run test of the backup fixes, from reading.

**Symptom.** The command had no `--timeout`, and read the manifest and the parts without a limit.

**Cause.** Only `create` and `restore` had the flags of a client.

**Fix.** It takes `--timeout`, two minutes by default, and fails once no read has ended for that long. The exit waits 10 s for all blocked threads of a pool, instead of for each.

**Test.** `BackupCommandTest.verifyTimesOutWhileItCannotReadAFile`.

Another test saw "copied 68,937,776 of 60,552,400 bytes" during a repair. That count is right, because a run that a repair replaces is copied again. The message now says that it includes repeated files.
