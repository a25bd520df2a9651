# Mutual TLS

## Problem

Every port needs authentication, and a client's certificate must not be able to fence a log or change metadata.

## Decisions

- **The role is in the certificate** (`OU`), so the RPC layer checks it before decoding a request, with no lookup. Grants are
  in the table's metadata instead, because they must be revocable without a revocation list.
- **Callers check the role `node`, not the host name.** Any node can already read and change all data, so a host check would
  protect nothing, and it would tie certificates to addresses.
- **BoringSSL through Netty, with the JDK as the fallback.** The JDK's engine was not measured.
- **Validity is checked again after the handshake**, because a resumed session skips the trust manager. Nodes and gateways also
  [issue no session tickets](../../bugs/security/resumed-session-outlived-certificate.md).

## A certificate that expires while its node runs

Validity is checked only in a handshake. The server kept its heartbeats and followers, so `status` stayed healthy, while new clients
timed out with BoringSSL's "General OpenSslEngine problem". A client also gave up at its first bootstrap server.

| Option | Outcome |
|---|---|
| The node exits, or its peers close its connections | Not built. Certificates issued together expire together, and this would end all traffic that still works. Nobody could report the cause. |
| The coordinator opens a test connection periodically | Not built: a handshake for each node and period, to learn a time that is known in advance. |
| A server reports the time since its expiry as a log stall, and each node names its expiry in the cluster handshake | Chosen. The stall rules already move ranges, assign no new ones and hold back when many servers are affected. The handshake covers coordinators too. |

A peer outside its validity period now counts as unreachable, so every call retries elsewhere. Other refusals end a new client's
calls only after each bootstrap server was tried. A coordinator that becomes active after the expiry cannot connect, and so reports
the node as down, without the cause.

## Cost

Three servers, 4,000 clients, 20,000 rows/s, alternating runs at commit 19636fa, on a 32-core guest that was shared with
heavy unrelated load.

| | Rows per CPU second | Relay threads, ms/s | Server loop, ms/s | G1 refinement, ms/s |
|---|---|---|---|---|
| Plain | 8,776; 8,849; 9,299 | 216; 208; 201 | 179; 174; 168 | 7; 12; 11 |
| TLS | 6,823; 6,951; 6,836 | 284; 301; 283 | 200; 207; 196 | 52; 46; 52 |

TLS costs 23%. Before the relay threads and longer log groups it cost 19% (5,864; 6,056; 5,707 against 7,427; 6,919; 7,315):
its cost per request stayed while the rest fell. About a quarter of the added CPU is card refinement, not cryptography,
presumably because each record writes references into long-lived per-connection objects.

## What went wrong

- The first test of "every port refuses a bad certificate" passed on ZooKeeper's ports while they were still plaintext,
  since a plaintext port also fails a handshake. Only the control, that every port accepts a node certificate, revealed it.
- `grant` returned when the metadata was committed, but servers check their own copy of the map. A read right after a grant
  was denied, and one right after a revoke could succeed. The coordinator now answers once the responsive servers have that
  map version.

## Thousands of handshakes at once

Starting clients had appeared to stall writes for a minute. To reproduce that, `ss -K` closed all 12,000 connections of 4,000 clients at 4,000 rows/s, with the whole cluster on two cores of a busy machine.
The relay ran every ready handshake in one iteration, which lasted seconds. Clients timed out between two steps of their handshakes and connected again, so the work was wasted.

| One simultaneous pair | Before | Handshakes in time slices, begun ones apart from new ones |
|---|---|---|
| Connections opened after the fault | 49,000 | 21,700 |
| Longest stall | 30 s, which is the delivery timeout | 7.8 s |
| Slowest write | 31.6 s | 19.5 s |
| Failed writes | 8,304 | 0 |

A limit on concurrent handshakes was not built, because idle or distant peers would hold its slots. The handshakes' own CPU and the 9,700 that still timed out were [addressed later](handshake-cost.md).

## Rules and figures of release 0.3.0

Collect the logs of all nodes, because some lines come from others:

| Command | Logged by | As |
|---|---|---|
| Refused for the caller's role | The node that refused it. After 128 refusals on one connection, only at each doubling of `refusal_count`. | `refused` |
| `table flush` | Each server that flushes | `FlushRanges` |
| The file transfers of a backup or restore | Each server that copies | `UploadPart`, `DownloadRuns` |
| `declare-lost` without a quorum | Each coordinator | `Election` |
| Failed in the client, as for an absent table | The active coordinator, if the client's report reaches it | `report_failure` |

A command that times out before it reaches a node that could run it is not logged. Release 0.4.0 [logs every refusal](../../bugs/security/refused-commands-not-audited.md).
