# Operations fail beside servers that cannot reach their peers

- **Found by** a model-run benchmark on 300 machines.
- **Symptom:** 75 operations timed out during the ramp, without an injected fault.
- **Cause:** not established. Two servers had received ranges whose runs' holders did not answer them. They lost those ranges and registered again five times. See [the run](../../measurements/where-time-goes.md#commit-1ac5f2f7-on-300-servers).
- **Open:** time ran out. To try: in the simulator, let a server reach the coordinators and its followers but no other peer, and move ranges to it under load.
- **Test:** none yet.
