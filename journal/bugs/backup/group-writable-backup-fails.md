# A backup to a group-writable directory failed unless it was set-group-ID

**Found by** a model-run test of the operator's tools.

**How it showed.** With a location of mode 0770 whose group was a supplementary one of both users, the servers could not write the directories that the command had created.

**Cause.** New files got the group's permissions, but their creator's primary group.

**Fix.** They get the location's group, if their creator belongs to it.

**Test.** `BackupScenarioTest.filesGetTheGroupOfAGroupWritableLocation`, where the user has a second group.
