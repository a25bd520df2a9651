# Status: what it reports while writes fail

## Too few servers

With two of four servers down and nothing saved, the status showed up to 380 rows/s, a latency of 0 ms and 13 of 43 ranges as unavailable.
Rows were counted when applied, latency only at a commit, and a range as available while its owner answered.

Rows now count at their commit. The age of the log's oldest pending write, which heartbeats already carried, is a lower bound of the latency.
At the silence timeout it makes the server's ranges unavailable. Counting machines instead would miss a partition or a stuck disk. The cost
is a delay: about 2 s under load, and up to 7 s in an idle cluster, whose logs are probed every 5 s.

## A cluster that is full for a moment

Imports failed with "the cluster is full" while the status was healthy. On four disks of 1 GiB in racks of 2, 1 and 1, both were right:
a disk was often full for less than a second, and then had up to 490 MB free again, five times its reserve.

| Option | Assessment |
|---|---|
| More hysteresis | To cover that swing, it would refuse writes with half of the disk free. |
| A threshold on free space | The swing depends on the load, so no value fits. |
| Report a disk for a minute after it was full | Built. It changes no write, but the status stays degraded for that minute after space is freed. |

The status decides that a cluster is full with the servers' own rule, `Topology.isClusterFull`.
