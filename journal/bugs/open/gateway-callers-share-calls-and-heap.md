# One caller can take a gateway's calls and heap

**Found by** a model-run review of the documented limits.

**Symptom.** A caller with `--max-calls` open calls locks out all others. Many large reads, or more than about ten `ReadChanges` calls that are catching up, can exhaust the heap for everyone.

**Cause.** The call slots and the memory budget have no share for each caller, and reads are not charged to the budget.

**Open.** No fix was built. A read's size is unknown until its response has arrived in the Java client, and a change reader buffers up to 32 MiB there. Reserving that worst case would limit a gateway to about ten idle readers,
so the client's reads need a budget of their own. A share of the slots would refuse a gateway's only caller below `--max-calls`.

**Test.** Expected to fail: `test_one_caller_cannot_take_every_call`. The heap has no test.
