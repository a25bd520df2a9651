# A restart cleared `disk_full`, and reads then hung

**Found by** a model-run test of the core, which restarted one of three servers under refused puts while another program kept its disk at 0 free bytes.

**Symptom.** Reads timed out until space was freed. With 10 MiB free, each restart saved 20 to 40 puts in the full cluster.

**Cause.** Neither the registration nor the joining heartbeat had `disk_full`. For about a tick the cluster was not full, so an owner logged a put that could not commit, and reads waited for it.

**Fix.** Both carry the flag. A new `RangeHost` also samples the cluster's state before its first tick; no test covers that window alone.

**Test.** `ExhaustedDiskScenarioTest.clusterStaysFullWhileTheFullServerRestarts`.
