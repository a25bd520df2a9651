# A lost probe stalled the writes to a restarted server

- **Found by:** a model-run test of the client's probes, before the longer probe timeout was released.
- **Symptom:** a restarted server accepted a probe, and its machine was reset before the reply. With a `deliveryTimeout` of 20 minutes, a write then waited 50 s for a range that served other clients, until TCP's keep-alive ended the connection. A client of 0.3.0 waited 0.9 s.
- **Cause:** after a refused connection, a probe's timeout was a third of `deliveryTimeout`, without a bound. A server gets no other request while its probe is in flight.
- **Fix:** that timeout is at most 10 s, which is its value by default.
- **Cost:** none at the default timeout.
- **Test:** `OutageTest.lostProbeOfARestartedServerIsRepeatedWhateverTheDeliveryTimeout`.
