# A cut-off server's report evicted the healthy second rack

**Found by** a model-run test of the core, which attacked [the fix for idle servers](idle-servers-keep-hung-rack.md).

**Symptom.** One server was cut off from its peers. When disks in its rack then hung, the other, healthy rack was evicted with `UNUSABLE_RACK`. With two racks
of three, every request failed for as long as the disks hung.

**Cause.** One report sufficed if the other rack's logs stalled. The cut-off server reported permanently, and those logs waited for the hung disks.

**Fix.** Heartbeats have a new field, `disk_faulty`. Without a majority of reports, every server of the other racks must set it. Counting only reporters with
ranges was not enough: when the faults are simultaneous, the cut-off server keeps its ranges.

**Tests.** The cases `one blocked, other rack waits` and `one blocked, its own rack hangs` of `HealthPolicyTest`.
