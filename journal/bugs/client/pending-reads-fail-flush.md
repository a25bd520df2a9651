# Reads that waited for one server made every flush and get fail

**Found by** a model-run test of the core, whose client issued 16,000 `getAsync` calls per second and could not reach one of four servers.

**Symptom.** After 16 s, every `flush`, and every `get` of a healthy range, threw `BUFFER_FULL`. The writes before such a flush were still pending.

**Cause.** All calls of a client shared one limit of 65,536, whatever they waited for.

**Fix.** That limit now refuses only the reads of a server that already has 1,024. The other calls have 16,384 more, and a flush has 65,536 more, so reads
cannot exclude it. Nothing fails below the former limit.

**Cost.** A client can hold more calls. Sixteen further unreachable servers, or calls that wait for the range map, can still use up the 16,384.

**Test.** `CallLimitTest`.
