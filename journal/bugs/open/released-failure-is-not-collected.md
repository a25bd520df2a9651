# A released failure is sometimes not collected

- **Found by** CI on an overloaded machine: `RowWriterTest.thrownFailureIsReleased` fails now and then.
- **Symptom:** a `WriteException` that a flush has thrown survives 100 garbage collections.
- **Cause:** unknown. We guessed that continuous collections starve a worker that still holds the failure, but pauses between them did not help.
  In one captured failure, the workers were idle, and no field of the client or of a thread led to the exception. Static fields and stack frames were not searched.
- **Open:** it repeats only within the client's whole suite on contended cores, about once in ten runs. To try: a heap dump at the failure.
- **Test:** that one. It usually passes, so it has no mark.
