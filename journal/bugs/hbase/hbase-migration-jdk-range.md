# The migration guide named JDKs on which HBase's tools do not run

- **Found by** a model-run test of the clients area, which ran `CopySchema` on JDK 25.
- **Symptom:** `UnsupportedOperationException: getSubject is not supported`, although the guide said "JDK 17 or later".
- **Cause:** `ConnectionFactory` calls Hadoop's `UserGroupInformation` before it loads the adapter. That calls `Subject.getSubject`, which throws by default from JDK 23 on (HADOOP-19212).
- **Fix:** the docs name JDK 17 to 22. The adapter cannot correct this, and the other migration steps are HBase's own tools.
- **Test:** none. On JDK 25, a client of HBase 2.6.4 without the adapter on its class path failed in the same way.

`mvn verify` later failed on JDK 25, in the seven test classes that connect through HBase's client. The jar of `hbase-shaded-client` 2.6.4-hadoop3 lists a relocated
`InetAddressResolverProvider` whose class it has only under the original name, and JDK 18 and later load that service at the first name lookup. Version 2.6.7 has no such entry, but contains Hadoop 2.10.2, and the registry had no 2.6.7-hadoop3.
Those classes are therefore skipped after JDK 17, and `docs/guide/hbase.md` names the limit.
