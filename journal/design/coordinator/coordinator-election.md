# Electing a coordinator that has all the metadata

## Problem

ZooKeeper assumes that a member's disk holds what the member acknowledged. If a transaction commits on A and B, B comes
back with an empty or old disk and A is down, then B and C elect a leader that lacks it. That leader would hand out stale
manifests and declare live files garbage.

## Options

| Option | Empty disk | Old disk | Other cost |
|---|---|---|---|
| `zookeeper.db.autocreate=false` and an `initialize` marker | Safe | Votes normally | Needs a first-start flag, which is unsafe if left in a unit file |
| Compare the disk with the servers' versions before starting, and copy a peer's database if it is behind | Safe | Safe | A second snapshot transfer protocol; still needs the flag |
| Do not count a restarted member's own vote without evidence (chosen) | Safe | Safe | Overrides protected methods of ZooKeeper's election |

Only the last was built. Reading `FastLeaderElection` showed that every decision passes through `getVoteTracker`, and that
a candidate cannot lead until a follower has reached the same decision. So a restarted member only has to withhold its own
agreement. It agrees if the other two do, or if the candidate's zxid is at least the highest one that servers report. The
member itself need not be current: ZooKeeper's normal synchronization then brings it up to date. An empty disk is just the
oldest disk, and three empty members agree unanimously, so there is no first-start flag.

Two details were needed. A vote's zxid is from the time of the election, so the comparison with the servers is skipped when
joining an established leader. And a member that has synchronized in a new epoch may still show a zxid of the previous one,
so the comparison uses the larger of the zxid and the start of the epoch.

`UntrustedDiskTest` runs the scenario on real members, with an empty disk and with an old one.

## What it does not cover

After 3 s a majority of the servers is enough evidence, or one dead server would block the election. The loss then goes
unnoticed if, all at once, one coordinator is down, another has an old disk, the third lagged, and every server that saw the
newest version is unreachable. [metadata-verification.md](metadata-verification.md) replaced this rule.

## One election, not two

The usual recipe elects the active process with an ephemeral node, so a crash costs a session timeout. Here the ZooKeeper
leader is in the same process, so it is the active coordinator, and a version check on one node guards each transaction.
Curator is not used: its retries would hide the unknown results on which the coordinator must step down. Measured from the
signal to the successor being active, in single runs on a busy machine: 0.6 s after SIGKILL with 5 servers and no table, and
3.2 s after SIGSTOP with 12 servers and 2,400 ranges.

## Found while testing TLS

ZooKeeper handles each handshake of the election port on the accepting thread. With one idle connection open, the next two
connections got no handshake within their timeout. The connection manager has an asynchronous mode, meant for SASL, which is now
always on.

## Power loss

Cutting the power of every machine left all three coordinators unable to start: ZooKeeper does not sync its first snapshot.
Reading its persistence code for other such gaps found these:

| Gap | Fix |
|---|---|
| A torn record or header in the newest log stops the start | Cut the log after its last valid record. |
| Epoch files are renamed, and logs created, with no sync of the directory | Sync it. |
| A new log can reach the disk before the end of the previous one | Sync before rolling. |
| Truncating a discarded proposal is not synced | Sync it. |
| A crash during synchronization leaves the epoch file behind the data, which stops the start | Derive the epoch from the data at each start. |

Cutting a log is safe even if the damage is not a torn write, because the result is an old disk. `PowerLossTest` covers the
torn files and the epoch; the added syncs have no test of their own.

## A leader that answers votes but cannot lead

With commit 0793b80, the test that blocks the leader's thread elected nobody within 60 s in 3 of 8 runs; it had been narrowed to pass. On real
processes, dropping one standby's packets to the replication port, and the other's 1.5 s later, had the same effect. ZooKeeper's votes use their own
port and thread. So each standby saw the leader and the other standby agree, rejoined, and waited for the 30 s that a snapshot may take.

| Option | Result |
|---|---|
| Shorter timeouts for connecting (0.75 s) and for each read of a synchronization (5 s) | Kept, but not enough: the same member has the highest zxid or ID, and wins again. |
| Rank a failed leader lower | Unsafe, because a quorum's votes must select the highest zxid. |
| The failed leader abstains | It learns of a cut port only after 2.5 s. |
| A standby discards its former leader's messages for 1.5 s | Any message resets the timer that repeats a vote, so a discarded vote may never be repeated. |
| A standby delays them instead (chosen) | Equivalent to a slow network, so safe. It costs 1.5 s if the former leader is needed for the quorum. |
| The event loop watches the leader's tick, and resigns (chosen) | Also needed: a blocked leader would keep its term, and its servers. |

The rejected options were decided by reading. No further ZooKeeper class is extended. A new leader also wrote and synced a snapshot before it accepted
a follower, which a 5 s timeout could not bound. It now syncs its log, which holds the same state.

Three faults of the first version:

- One standby had received the other's vote while it still followed, and its own repeated votes kept the other from repeating. A member now answers each changed vote.
- With a fixed delay, the standbys alternated: each ended its delay and elected the old leader while the other was still in an attempt. The delay now grows by the
  duration of a failed attempt.
- Two of about 300 starts of an ensemble elected nobody. In the one with a log, ZooKeeper's reachability check, which is on by default in an embedded member, had ended an election
  thread with a `NullPointerException`. It serves only members with several addresses, and is now off. ZooKeeper had also replaced the handler that stops the process after such an exception.

| Time to a new leader, on 32 cores with a load average of 40 to 100 | Commit 0793b80 | Now |
|---|---|---|
| Blocked leader thread | None in 60 s, 3 of 8 runs | 1.0 to 1.2 s, 70 runs |
| Packets dropped as above, from the second drop | None in 40 s, 1 run | 1.4 to 4.2 s, 4 runs |
| A port that accepts connections and reads nothing | 30.4 s, 1 run | 8.8 to 9.0 s, 6 runs |
| SIGKILL, 60,000 ranges without runs | Not measured | 0.8, 1.2 and 1.4 s |
| Cut off, 60,000 ranges without runs | Not measured | 1.8, 2.1 and 2.6 s |

With packets dropped in one direction, a standby still receives pings, so the leader's 2.5 s apply first.

Not covered: a leader that reaches its standbys but no server keeps its term.

## Rules and figures of release 0.3.0

A standby coordinator starts an election when the leader disconnects or is silent for 0.75 s. A leader also resigns by itself when it can no longer do its job:

- It has had no quorum for 2.5 s.
- Its disk is 2.5 s behind those of both other coordinators, and they reach each other.
- For about 10 s, more servers reach another coordinator than reach the leader.
- Most servers do not answer its calls, and either they answer another coordinator or no coordinator answers the leader.

After the election, a coordinator with an old, empty or damaged directory copies the leader's state, and counts as missing until it has stored that copy.
It must copy again if the changes that wait to be sent to it exceed an eighth of the leader's heap, or 128 MiB.
