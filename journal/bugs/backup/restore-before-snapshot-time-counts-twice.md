# After a restore into a cluster whose time was before the snapshot, a keyed replay counted twice

**Found by** a model-run test of the operator's tools, from reading, and then reproduced in the simulator.

**How it showed.** A cluster [rejected the correction](../time/corrected-clocks-expire-new-writes.md) of its slow clocks, and restored a recent backup of another cluster.
An event whose key had expired in the source applied again, instead of failing with `KEY_EXPIRED`.

**Cause.** Cutoffs were computed [no earlier than the restore](restore-into-restarted-cluster-counts-twice.md), but that time preceded the snapshot's.

**Fix.** They are also computed no earlier than the snapshot. A pause for a clock step starts no earlier either, or it would lower them again.
New writes get at least that timestamp, as they did in ranges with runs, so that none is saved below a cutoff.

**Cost.** Until the cluster's time reaches the snapshot's, nothing in that table ages.
While it is behind by more than the retention, a new event with the cluster's time fails with `KEY_EXPIRED`; likewise for the time to live and a put with that timestamp.
Such an event is indistinguishable from the replay of one whose key the source has deleted, so accepting it would restore the double count.

**Refusal.** Workers ignore `KEY_EXPIRED`, so that cost was a silent loss. A restore now refuses a snapshot that is over 5 s ahead, and a restore of a backup does so before it copies a file.
A source whose clocks were ahead must not block a recovery, so `--allow-future-snapshot` accepts the cost. The comparison uses the expiry time if that is later than the vote, or a cluster whose clocks went back would refuse its own new snapshots.

**Test.** `RestoreBeforeSnapshotTimeScenarioTest`.
