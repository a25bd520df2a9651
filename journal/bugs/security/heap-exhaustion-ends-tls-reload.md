# After an `OutOfMemoryError`, a client never reloaded its TLS files

- **Found by** a model-run test of the core, whose application filled its heap repeatedly on JDK 25.
- **Symptom:** the client recovered, but kept its old certificate. After a rotation, its writes failed with "this client's certificate has no grant".
- **Cause:** a worker allocates to announce a result. An error there ends the worker and leaves the future incomplete, and `NettyNetwork` started a reload only once the previous future was complete.
- **Fix:** the reload's task sets a flag and clears it in `finally`, so neither a lost result nor a lost task prevents the next reload. A queued reload no longer counts as running, so reloads have their own pool. Otherwise blocked name lookups would delay each connection to an IP address by up to 2 s.
- **Name lookups** can lose their result in the same way, but each belongs to one connection. By the code, `RpcChannel` closes that connection when a call times out, and the next call starts a new lookup.
- **Cost:** one more idle thread for each event loop that has both resolved a name and reloaded TLS files.
- **Tests:** in `CertificateReloadTest`, `filesAreReloadedAfterAnOutOfMemoryErrorLostTheResultOfAReload`, and `blockedReloadOccupiesOneThreadAndConnectionsUseThePreviousFiles` for the flag's purpose.
