# Restarting without a machine after a clean stop

## Problem

All tables were flushed, all nodes got SIGTERM, and six of seven servers were started. All 36 ranges stayed unavailable: a restarted
replica may have an old disk, so each unsealed segment, spares included, waited for all three. If a coordinator was missing too, `status`
and `declare-lost` failed with "Connection refused".

## Options

| Proof of the log's end | Outcome |
|---|---|
| The owner seals its log in metadata | Needs a quorum, and `cluster stop` ends the coordinators first. Not built. |
| The owner appends a final group | Needs a running follower. The last server of a sequential stop has none, and may be the missing one. Not built. |
| **Each holder refuses further appends, and records what its replicas have acknowledged** | Chosen. It needs no other node and no order, and costs one small synced file. |

A commit needs all three replicas, so such a record says what a running replica's answer to a fence says. It stays true, so an old
disk either has it or counts as crashed. The refusal is not `FENCED`, which would make every owner close its log. A stopping holder also refuses new
spares, which would have no record.

Without the refusal, the simulation failed 6 of 24 seeds with the fault `CLEAN_STOP`.

## Without a quorum

A server that has not joined accepts no client, because it may run on another cluster's directory. After a timeout, `status` therefore takes the
coordinators' addresses from a bootstrap server's HTTP port, and asks each why it waits.

Two restarted coordinators wait for every live server, since one of their disks may be old. A mark of a clean stop cannot help: an old
disk has the mark of an earlier stop. So a missing coordinator together with a missing server still needs one `declare-lost`. It applies to the
running election only.
