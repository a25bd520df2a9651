# Retransmission timeouts on sparse connections

## Problem

On [300 servers](../../measurements/where-time-goes.md), starved machines dropped packets, and single writes waited for 10 s and more while their server measured 0.7 s. A client sends each server about one packet a second,
so no later packet reveals a loss. TCP waits 200 ms, and doubles that after each further loss. One of the 30-server run's generators failed 25 writes while its network dropped packets.

## Options

Three local servers and 1,000 clients at 2,000 rows/s. For 45 s, `nftables` dropped a share of the packets of one server's client port, in both directions. The figures are for that server's ranges, in milliseconds.
Each pair ran at the same time, on a machine with a load of about 30.

| Congestion control | Loss | p99 with doubling | p99 with `TCP_THIN_LINEAR_TIMEOUTS` | Slowest, with and without doubling |
|---|---|---|---|---|
| CUBIC | 10% | 459 | 426 | 3,277; 1,180 |
| CUBIC | 25% | 5,243 and 4,456 | **1,573 and 1,507** | 25,166 and 15,204; 10,486 and 14,680 |
| BBR | 10% | 442 | 459 | 3,015; 3,015 |
| BBR | 25% | 3,932 | 4,719 | 24,117; 17,826 |

The option cost 7 to 9% more retransmissions at 25% loss, and none at 10%. Every socket now has it.

- **My first trial showed no gain**, because this machine's default is BBR. Linux treats a connection as thin only once it has a slow-start threshold. We believe that BBR never sets one on a connection that the application limits; we did not trace that.
- Choosing CUBIC for each socket needs a privilege unless the machine lists it as allowed, so the manual recommends it instead.
- Sending a second copy over a new connection would cost a handshake on the same lossy link.

The slowest writes remain slow, since the client replaces a connection that is silent for 3 s, and a handshake's timeouts still double. A server with lasting loss must lose its ranges.
