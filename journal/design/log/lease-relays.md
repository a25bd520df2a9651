# Renewing leases without a coordinator

## Problem

Without a coordinator, each server asked every other one every 5 s. By calculation, that is 200,000 calls a second at 1,000 servers, over a million new connections,
each with a TLS handshake. All of it starts while the coordinators are already in trouble.

## Options

| Option | Why not, or why |
|---|---|
| Five grantors for each log, named in its metadata | The fewest calls. But three grantors can lie in a minority partition, which is [a bug that was fixed](../../bugs/failover/minority-keeps-lease.md), and `declare-lost` would have to wait for them. Three failed servers would also stop a fourth. Not built. |
| Gossip of confirmations | Its delay grows with the cluster, and takes that time from each lease. Not built. |
| Three relays that poll all witnesses (chosen) | The majority rule, the coordinator's wait and the metadata stay as they are. |

A witness refuses a caller whose map entry has changed. So one call, "which servers have changed above my map version?", tells a relay the witness's answer for every owner.
The relay returns how long each confirmation remains valid, which needs no common clock. The owner still counts the majority in its own map.

An owner asks the relays when two thirds of its lease remain, and moves on to others when one fails. When a third remains, it asks every witness as before.
A bug or failure of the relays therefore costs calls, and no availability. Up to 16 servers use no relay.

| 40 simulated servers, 40 s without a coordinator, three seeds | Calls |
|---|---|
| Direct | 10,920 |
| Through relays | 2,596 to 2,600 |

**Extrapolated** to 1,000 servers, that is about 1,600 calls a second over 6,000 connections, and a third of them at each relay. Relays were not run on real processes.

## Limits

Servers that have lost their majority, as in a minority partition, still call every witness.

## Rules and figures of release 0.3.0

A server therefore replies only within 10 s of a confirmation that its log is open. This is its *lease*, and the active coordinator renews it.
Without an active coordinator, the server asks the servers on all other machines, and needs half of those machines to confirm. Otherwise its reads and writes wait.
In a cluster of over 16 servers, three servers collect those confirmations for all others, which ask directly only if that fails.
A machine that is down counts until it is decommissioned or declared lost, and a restarted server confirms nothing until it has reached a coordinator.
