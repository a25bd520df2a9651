# Writes wait for 3 s when a rack returns from a partition

- **Found by** a model-run test on 30 machines. For 10 s after the return, every generator had writes of 3.1 s, which we first blamed on the moves.
- **Symptom:** a client's first write to a returned server waits for the request timeout, and then succeeds on a new connection.
- **Cause:** a connection closes only when a call times out without any frame since its start. One that had lost a long poll's keep-alive or response stayed open, and TCP's backoff outlasted the partition by up to its duration.
- **Fix:** when the map shows that a server is evicted, a client sends one probe on its open connection, whose timeout closes it. Closing at once would cost an evicted server that still runs a handshake for each client.
- **Cost:** one request from each connected client to an evicted server.
- **Test:** `StaleConnectionScenarioTest`, whose slowest write took 3.0 s on each of three seeds.
- **Not confirmed:** the cause on the 30 machines is inferred from the stalls' length. Five servers on one machine, with two cut off by a packet filter, showed no such stall even without the fix.
