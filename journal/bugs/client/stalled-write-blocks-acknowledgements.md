# One stalled write stopped the acknowledgements to all servers

- **Found by** a model-run test of the core, with 25 clients that incremented rows with keys of 4,000 bytes.
- **Symptom:** after one server was unreachable for 5 s, the healthy ones refused increments with `session memory is full`, and kept doing so after the fault.
- **Cause:** an acknowledgement waited until every earlier write of the client had finished, on any server. The refused writes then stalled the next acknowledgements.
- **Fix:** an acknowledgement that has waited for 0.4 s is sent with a list of the pending writes, whose outcomes the server keeps. Sending each one that way was rejected, because it would list the whole pipeline of a healthy client.
- **Cost:** a timer for each acknowledgement, and a second request for a late one. The list still ends after 65,536 pending writes, and later outcomes then wait as before.
- **Test:** `FlushWaitTest.acknowledgementSkipsAStalledWriteAndKeepsItsOutcome`.
