# Where the time goes at full size

## The questions that need separate machines

1. On 300 servers, 1a56ca9f had a p99 of 1.1 s without a fault. The link to the CPU that the hosts withheld is only inferred. Which servers are last, and why? One machine cannot show 1.2 million connections, or 300 independent hosts.
2. A 30-server run comes first. It checks the scripts, and finds the smallest generators that do not limit the load.
