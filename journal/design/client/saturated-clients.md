# Why saturated generators stalled for seconds

## Problem

On 300 machines, 21 of 120 generator processes had episodes of 5 to 60 s in which rows took 2 to 7 s. Each process had 33 clients,
9,900 sockets and 13,000 requests/s, on a 4-core VM.

## Evidence

The per-second counters of three episodes ruled out the first suspects.

| Suspect | Counter | Verdict |
|---|---|---|
| A long collection, or page faults on a growing heap | At least 7,500 requests left in every second | No pause of a second |
| The generator's thread | No write was left unissued, and requests kept their rate while completions fell to a third | Not the cause |
| The process's CPU | 0.8 to 1.3 cores at the onset, and 1.9 at most | Not saturated as a whole |
| The VM's user-space network tunnel | Not recorded | Likely, and not proven |

Requests left faster than replies came, so a queue was growing outside the client. To reproduce that, one process with 33 clients
and 16,700 rows/s wrote to 300 stub servers that together answered at most 9,000 requests/s for 20 s. One run each:

| Requests in flight for each server | Rows/s in the last 10 s | p99 beyond the linger | Timeouts |
|---|---|---|---|
| Four | 400 to 36,000 | 4.3 to 7.4 s, and still 3 s after the limit ended 7 s earlier | Yes |
| One while replies take 200 ms on average (chosen) | 16,600 | 1.7 s, and normal 3 s after the limit ended | No |

At 1.3 rows per request, the cost of this load is its request rate. A client sheds that only by putting more rows in a request, and
with four in flight it did so only once replies took over 3 s, which is the request timeout. Connections were then closed and their
rows sent again.

Always sending one request at a time was not chosen: one range that waits for a disk read would delay the other ranges of its server.
Flushes, a zero linger and full batches are exempt, so a bulk load keeps its pipeline.

With every server 600 ms late, the I/O threads also used about 45% more CPU, part of it to reassess 300 suspects every 50 ms.
