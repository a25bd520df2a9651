# Old metadata could become active, and overwrote the current copy

**Found by:** a model-run review of the journal; `StaleQuorumTest` reproduces it.

**Symptom:** One coordinator has an old disk, another lagged, and the current one and all servers that acted on its metadata are unreachable. The first two
elect a leader. When the third joined, its copy was deleted.

**Cause:** No reachable node has a trace of the later batches.

**First fix:** A member whose leader lacks any of its batches keeps its files. A first version kept them only if over one transaction was missing, and so still
deleted a single committed batch.

**Why not every such election can be prevented.** Coordinator A is down, B has restarted, and B, C and every live server of their metadata have version 5. Two runs give that state:

1. Version 5 is the latest, and A is destroyed.
2. A and B committed version 6 while C and those servers were cut off, and B's disk then rolled back.

The first must elect a leader, because failover needs only two coordinators (`UntrustedDiskTest.intactDiskFormsAQuorumWithALaggingMemberAndMostServers`). Every node
that can be asked answers the same in both, so the second elects one too. To exclude the second, a commit would need C or one of those servers. Then no
server could be evicted, declared lost or added while one coordinator and the servers are down.

Every live server stores the version of each change of the map, and an owner that of each commit. So saved writes are lost only if *all* formerly live servers missed the batches,
and new or returned servers took their place, or if those that stored them are declared lost.

**Second fix: witnessed admissions.** That argument constrains every commit, but only admissions matter. `ServerAdmissions` answers a server that was not live only once all coordinators, or one admitted server, have stored its
registration. By induction, whenever any server has acted beyond a version, a server that is live in that version knows a later one, and the election asks it.

- A retry, a restart or a new term sees the waiting server as live, so its registration stores the flag `unwitnessed`.
- A watch carries the durable version, because the highest received one can precede its sync.
- The health policy ignores waiting servers. Otherwise three of them would let it evict every witness, and the rule for a cluster's first server would then admit them.
- A waiting server accepts no client, so `declare-lost` ends the wait through the coordinators' `Election` call. That covers only the servers that wait at that moment. It needs `--machines-are-stopped`: a first version ended the wait with `--yes` alone, and the command was then refused for its silent majority.
- Rejected: registering a server as live only after the witness. Metadata between the two steps would not name it as live, and no witness would know the second step.

A server now waits while one coordinator and all live servers are down. A rollback of the witness too remains a limit.

**Cost:** `replaced-VERSION` stays until an operator deletes it. Any failure of a leader can leave one uncommitted transaction, so a copy that differs by only that is named
`unconfirmed-VERSION`, and the three newest are kept. Keeping all would let repeated failovers fill the disk.

**Test:** `StaleCoordinatorDiskTest`, `AdmissionScenarioTest`, `StaleQuorumTest` and `MetadataArchiveTest`. The first replaces a test that required batches on which no server had acted, whose loss is undetectable.
