# Load by table, row and client

`status` showed the load of servers and ranges, so an operator could not tell which table, row or client caused it.

## Finding busy rows and clients

| Option | Assessment |
|---|---|
| A sketch such as Space-Saving | Not built: it hashes and looks up every key. |
| Every Nth write, as for split keys | Not built: N lags the rate by a window, and a fixed stride aliases with periodic batches. |
| Sampling only on request | Not built: the status page would request it continuously from every server. |
| A reservoir of 512 writes per window, with drawn skip distances | Built. It needs no estimate of the rate, and is exact up to 512 writes. |

Costs in a warm loop on one core, with 16-byte keys:

| Step | Cost |
|---|---|
| Sampling, 33,333 writes per window (the fleet's rate per server) | 11 ns per row, no allocation |
| Sampling, 2 million writes per window | 1.8 ns per row |
| Ranking the samples | 0.1 to 0.2 ms per window |
| A table's counters and latency histogram | 160 to 185 ns per request and table |

A request allocates one small object, and one more for each of its tables. With `bench --clients 500 --duration 15` on three local servers
of a shared machine, alternating runs gave 14,442, 13,314 and 14,817 rows per CPU second before, and 13,249, 15,708 and 14,579 after.

## What failed

A table's meters were first removed with its last range on a server. After a move, `status` then showed 0 rows/s for a table that was
taking writes, and the counters' last increments were never scraped. The meters now stay until the table is dropped.
