# A backlog of reads of large rows outlasts the faults (open)

- **Found by** a model-run pass of 10,000 new simulation seeds, of which 9819747 failed.
- **Symptom:** `NO_RECOVERY`, because a reader's calls had no outcome 30 s after the faults had ended. In a scratch copy that waited longer, they ended after 75 s, some with timeouts, and every other check passed.
- **Cause:** not established. The slow requests were scans of one range, whose server answered "reads are behind" and "reads of large rows hold ... bytes".
- **State:** no fix was attempted.
- **Test:** `ScanBacklogScenarioTest`, which is expected to fail. It replaces a test of that seed, which any change of the product could alter. The seed had 1,600 reads queued in
  one client, pages of 29 bytes, and 25 KB for paged reads. In the scenario, 400 scans time out with the same error if the memory holds one row, and end in time with 32 KiB. With 60 scans, little memory cost only
  5 s, because pages grow under contention. That both have one cause is likely, but not shown.
