# An unfinalized cluster of 0.2.0 takes a key with another event time for a duplicate

**Found by** a model-run test of the operator's tools, on real processes.

**How it shows.** A keyed increment is repeated with another event time, and succeeds without effect instead of failing with `KEY_CONFLICT`.

**Cause.** The stored event time needs cluster version 2. No form that release 0.2.0 would ignore after a rollback has been tried yet.

**Test.** `Version1EventTimeScenarioTest` is expected to fail.
