# The manual did not say how to use a temporary data directory

**Found by** a model-run test of the operator's tools.

**Symptom.** Four servers ran on empty directories and then got their disks back. All ranges stayed blocked until `declare-lost`.

**Cause.** Recovery needs the logs in the temporary directories, which `docs/operations/failures.md` only said to keep. `accept-loss` also cited the wrong page for the repair.

**Fix.** The manual gives the command that merges the directories, and the message names `docs/operations/failures.md`.

**Check.** On four real servers, with flushed and unflushed increments in both sets of directories, `cp -an` and a restart restored every counter without `declare-lost`. There is no automated test.
