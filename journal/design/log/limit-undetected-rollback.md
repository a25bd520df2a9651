# A rollback of every copy goes undetected

**Found by** a model-run reading of the journal and the manual. This is an argument; nothing was run or changed in the code.

**Effect.** Saved writes are lost silently if all disks roll back, or if all replicas of an open segment restart without writes that the coordinator has not recorded.
The owner reports the length about once a second, but only while it reaches an active coordinator; [12 s were once unreported](../operations/replica-evidence.md). Commit af5561f9 dropped that
condition from the manual, which states it again.

**Why no fix exists.** If every copy of a write is gone, nothing can return it. If every record of it is gone too, the nodes are in the state of a run that
lost power just before that write. They must open in that run, and cannot tell the two apart. So a rollback of all disks is undetectable from within the cluster.

**What could be tried.** The argument does not exclude *detecting* a segment's rollback while other nodes keep their state. A fourth machine could store each group's
number before the reply, which costs another machine's sync for every group. Without a coordinator, the lease's witnesses could store the length, which would only bound the window. Neither was tried.
