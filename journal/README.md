# Journal

The journal records why Rowshard is built as it is. An entry describes the code at the time of its writing, so its figures and details can be outdated. The [manual](../README.md#documentation) describes the present.

| Directory | One file for each |
|---|---|
| `design/AREA` | Design decision: the problem, every option that was tried with its measurements, what failed, and the choice. A file named `limit-*` explains an accepted limit. |
| `measurements` | Series of measurements that is not tied to one decision |
| `bugs/AREA` | Fixed bug: how it was found, its cause, the fix and the test |
| [`bugs/open`](bugs/open) | Bug that is open, wholly or in part. The [known issues](../docs/reference/known-issues.md) are the current list. |

The areas of fixed bugs are [backup](bugs/backup), [cli](bugs/cli), [client](bugs/client), [coordinator](bugs/coordinator), [failover](bugs/failover), [gateway](bugs/gateway), [hbase](bugs/hbase), [kafka](bugs/kafka), [memory](bugs/memory), [operations](bugs/operations), [security](bugs/security), [server](bugs/server), [standby](bugs/standby), [testing](bugs/testing) and [time](bugs/time).

Add each new design entry or measurement to the index below.

## Design

### Architecture and runtime

- [The starting architecture](design/runtime/architecture.md)
- [What a cold process costs](design/runtime/cold-start.md)
- [The order of compilation](design/runtime/compilation-order.md)
- [Sockets, wake-ups and the event loop: what is left to save](design/runtime/foreground-cpu.md)
- [Lingered writes as datagrams](design/runtime/datagrams.md)
- [When a client leaves datagrams](design/runtime/datagram-fallback.md)
- [The server's garbage collector](design/runtime/garbage-collector.md)
- [Assumptions about libraries](design/runtime/library-assumptions.md)
- [Code that a review proposed to delete](design/runtime/kept-code.md)
- [The production runtime: sockets, tasks and pools](design/runtime/transport.md)

### Client

- [Client: block for a busy cluster, refuse for a slow server](design/client/client-backpressure.md)
- [Client: the clock behind deadlines](design/client/client-clock.md)
- [Client: outages, retries and stalled ranges](design/client/client-outages.md)
- [A client that fits any application](design/client/client-packaging.md)
- [Client: threads, wake-ups and CPU per row](design/client/client-threads.md)
- [Which flush reports a failure](design/client/flush-failures.md)
- [Location requests during moves and after a rack's loss](design/client/moves-and-locations.md)
- [Repeating the mutation of a failure](design/client/repeated-failures.md)
- [Retransmission timeouts on sparse connections](design/client/retransmission-timeouts.md)
- [Why saturated generators stalled for seconds](design/client/saturated-clients.md)
- [The latency of one synchronous write](design/client/synchronous-writes.md)

### Server and admission

- [Bulk loads: starved ranges and false refusals](design/server/bulk-load.md)
- [Expensive workloads](design/server/expensive-workloads.md)
- [Flow control from clients to servers](design/server/flow-control.md)
- [Fingerprints of idempotency keys](design/server/idempotency-fingerprints.md)
- [Admission of reads](design/server/read-admission.md)
- [One admission component for the server](design/server/server-admission.md)
- [Quotas](design/server/quotas.md)
- [A saturated server](design/server/overload.md)
- [Sharing a server between tables](design/server/table-fairness.md)
- [One memory pool](design/server/memory-pool.md)
- [Session memory](design/server/session-memory.md)

### Log

- [When to cut a log group, and when to wake up](design/log/group-commit.md)
- [Leaving a late log replica](design/log/late-replicas.md)
- [Renewing leases without a coordinator](design/log/lease-relays.md)
- [A rollback of every copy goes undetected](design/log/limit-undetected-rollback.md)
- [Compressing log groups](design/log/log-compression.md)
- [The cost of a group on its replicas](design/log/log-replica-cost.md)

### Storage

- [Flushes, merges and their files: what is left to save](design/storage/background-cpu.md)
- [Cell timestamps, conditions and row mutations](design/storage/cell-timestamps.md)
- [Loading cold counters](design/storage/cold-counters.md)
- [Cold gets and scans during ingest](design/storage/cold-reads.md)
- [Compaction, caching and large rows](design/storage/compaction.md)
- [Slow disks and repeated work](design/storage/disk-scheduling.md)
- [Erasure coding of cold runs](design/storage/erasure-coding.md)
- [Moves of files](design/storage/file-moves.md)
- [Large rows](design/storage/large-rows.md)
- [Coded runs have no redundancy while one rack of three is absent](design/storage/limit-absent-rack-redundancy.md)
- [Memtable: hash index or ordered](design/storage/memtable.md)
- [What a read waits for](design/storage/read-barriers.md)
- [Reads evaluated on the server](design/storage/read-options.md)
- [Compression of runs](design/storage/run-compression.md)
- [What a small run costs, and recycled run files](design/storage/run-files.md)
- [Tasks of a closed store](design/storage/task-lifetime.md)
- [Increments in wide rows](design/storage/wide-counter-rows.md)

### Failover

- [Recovery on a saturated server](design/failover/busy-recovery.md)
- [Where a rack's loss spent 12 s on 300 servers](design/failover/failover-at-300.md)
- [Why a failover slowed every range](design/failover/failover-latency.md)
- [When a server loses its ranges](design/failover/failure-detection.md)
- [After a power loss, recovery waits for a holder that does not return](design/failover/limit-recovery-needs-all-holders.md)
- [The read of a closed log](design/failover/log-read.md)
- [Reading a dead server's log](design/failover/log-recovery.md)
- [A range opens before its flush](design/failover/open-before-flush.md)
- [A range that its owner cannot open](design/failover/open-failures.md)
- [The loss of a rack](design/failover/rack-loss.md)
- [Making a replay cheap, and pacing it](design/failover/replay-cost.md)
- [Where the time goes when one server fails](design/failover/single-server-failure.md)
- [Measuring a slow server, and leaving it as a follower](design/failover/slow-server-signals.md)
- [How much load a slow server keeps](design/failover/slow-servers.md)
- [Who takes over the load](design/failover/even-spread.md)
- [A rack's ranges on a slow survivor](design/failover/slow-survivors.md)
- [Capacity from CPU pressure](design/failover/cpu-pressure.md)
- [Writes before replay](design/failover/writes-before-replay.md)
- [Catching up after a restart](design/failover/catch-up.md)
- [Log reads after racks lose power in turn](design/failover/chained-log-reads.md)
- [Where ranges go while servers catch up](design/failover/placement-during-catch-up.md)
- [The return of a rack](design/failover/rack-return.md)
- [One cost decides the eviction of a slow server](design/failover/eviction-cost.md)
- [Taking ranges from a slow server](design/failover/hand-over.md)

### Coordinator

- [One cluster time](design/coordinator/cluster-time.md)
- [Electing a coordinator that has all the metadata](design/coordinator/coordinator-election.md)
- [The coordinator at 300 and 1,000 servers](design/coordinator/coordinator-scale.md)
- [An election waits for a dead server](design/coordinator/limit-election-waits-for-dead-server.md)
- [Sending a large map update to every server](design/coordinator/map-distribution.md)
- [The size of a coordinator's directory](design/coordinator/metadata-size.md)
- [Verifying a coordinator's metadata](design/coordinator/metadata-verification.md)
- [Enforcing changes of tables](design/coordinator/table-changes.md)
- [Confirming a gap in the cluster time](design/coordinator/time-confirmation.md)

### Operations

- [Restarting without a machine after a clean stop](design/operations/clean-stop.md)
- [A committed cluster version for rolling upgrades](design/operations/cluster-version.md)
- [Moves, splits and full disks under load](design/operations/lifecycle.md)
- [A full rack fails writes, and a full disk stops a coordinator](design/operations/limit-full-rack.md)
- [Load by table, row and client](design/operations/load-attribution.md)
- [Splitting a busy range into many parts](design/operations/multiway-splits.md)
- [The stall of a graceful move](design/operations/move-stalls.md)
- [What follows an operator's override](design/operations/operator-overrides.md)
- [Replaying keyed puts after a loss](design/operations/repair-replay.md)
- [Range merges](design/operations/range-merges.md)
- [Evidence about replicas](design/operations/replica-evidence.md)
- [A smooth rolling restart](design/operations/rolling-restart.md)
- [Status: what it reports while writes fail](design/operations/status-evidence.md)

### Snapshots, backups and erasure

- [Deleting backups](design/backup/backup-deletion.md)
- [Backups](design/backup/backups.md)
- [Purging deleted data](design/backup/purge.md)
- [Snapshots](design/backup/snapshots.md)

### Security

- [Keeping clusters apart](design/security/handshake.md)
- [Mutual TLS](design/security/tls.md)
- [The cost of handshakes after a restart](design/security/handshake-cost.md)
- [The grant `update`](design/security/update-grant.md)

### Other interfaces

- [Change streams](design/interfaces/change-streams.md)
- [Standby clusters](design/interfaces/standby.md)
- [What a primary may claim about its standby](design/interfaces/standby-evidence.md)
- [Files: each exported record describes itself](design/interfaces/export-metadata.md)
- [The gRPC gateway](design/interfaces/gateway.md)
- [Columns without a family in the HBase API](design/interfaces/hbase-columns-without-family.md)
- [No silent differences in the HBase API](design/interfaces/hbase-refusals.md)
- [The Kafka Connect sink](design/interfaces/kafka-sink.md)

### Testing

- [Verifying two million rows a second](design/testing/benchmark-verification.md)
- [The history checker and the real-process suite](design/testing/history-checker.md)
- [Known failures of other systems](design/testing/known-failures.md)
- [The promises of 0.3.0, checked on real processes](design/testing/promise-check.md)
- [Tests for open bugs that had none](design/testing/open-bug-tests.md)
- [Deterministic simulation](design/testing/simulation.md)

## Measurements

- [The cost of the fixes of 0.4.0](measurements/cost-of-0.4.0-fixes.md)
- [The baseline](measurements/baseline.md)
- [Parallel scans, backfilled rows and compound increments](measurements/scans-and-compounds.md)
- [The time of CI](measurements/ci-time.md)
- [Performance up to commit c903d366](measurements/earlier-performance.md)
- [The first runs on 300 and 100 servers](measurements/earlier-scale-runs.md)
- [The fault schedule on 30 machines](measurements/fault-schedule.md)
- [Comparing with HBase fairly](measurements/hbase-comparison.md)
- [A newcomer's trial of the manual](measurements/newcomer-trial.md)
- [What broke at each size](measurements/scale.md)
- [Server CPU at the fleet shape, and the highest rate](measurements/server-cpu.md)
- [Server CPU on thirty machines, by thread](measurements/cpu-by-thread.md)
- [The CPU figures of 0.3.0](measurements/final-cpu.md)
- [Where the time goes at full size](measurements/where-time-goes.md)
