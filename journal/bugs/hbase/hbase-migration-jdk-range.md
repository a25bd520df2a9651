# The migration guide named JDKs on which HBase's tools do not run

- **Found by** a model-run test of the clients area, which ran `CopySchema` on JDK 25.
- **Symptom:** `UnsupportedOperationException: getSubject is not supported`, although the guide said "JDK 17 or later".
- **Cause:** `ConnectionFactory` calls Hadoop's `UserGroupInformation` before it loads the adapter. That calls `Subject.getSubject`, which throws by default from JDK 23 on (HADOOP-19212).
- **Fix:** the docs name JDK 17 to 22. The adapter cannot correct this, and the other migration steps are HBase's own tools.
- **Test:** none. On JDK 25, a client of HBase 2.6.4 without the adapter on its class path failed in the same way.
