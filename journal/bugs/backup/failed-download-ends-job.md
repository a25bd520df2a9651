# One truncated download ended `verify`, and restarted a range's restore

**Found by:** A model-run test of the operator's tools.

**Symptom:** With every 20th download cut, neither command ever finished 30 parts.

**Cause:** The SDK does not retry a truncated body, and nothing else repeated a read.

**Fix:** `LocationAccess` repeats reads: in the command until `--timeout`, and on a server eight times, after which the job tries another server.

**Cost:** `list`, `verify` and `restore` report an unreachable bucket only after `--timeout`, as `create` does.

**Tests:** `LocationAccessTest.truncatedDownloadIsRepeated`.
