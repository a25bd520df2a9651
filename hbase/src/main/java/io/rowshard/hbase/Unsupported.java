package io.rowshard.hbase;

import java.util.Map;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Query;
import org.apache.hadoop.hbase.client.Scan;

/** Rejects the HBase features that Rowshard lacks, so that none is ignored. */
final class Unsupported {
  /** Other attributes tune HBase or address coprocessors, and change no result. */
  private static final Map<String, String> FEATURES_BY_ATTRIBUTE =
      Map.of("acl", "cell ACLs", "VISIBILITY", "visibility labels");

  private static final boolean HAS_QUERY_METRICS =
      Stream.of(Query.class.getMethods())
          .anyMatch(method -> method.getName().equals("isQueryMetricsEnabled"));

  private Unsupported() {}

  static UnsupportedOperationException create(String feature) {
    return new UnsupportedOperationException("Rowshard does not support " + feature);
  }

  static void rejectIf(boolean used, String feature) {
    if (used) {
      throw create(feature);
    }
  }

  /** A read's authorizations change no result, because no cell has a label. */
  static void rejectAttributes(Mutation mutation) {
    FEATURES_BY_ATTRIBUTE.forEach(
        (name, feature) -> rejectIf(mutation.getAttribute(name) != null, feature));
  }

  static void rejectQueryMetrics(Query query) {
    rejectIf(HAS_QUERY_METRICS && query.isQueryMetricsEnabled(), "query metrics");
  }

  static void rejectOptions(Scan scan) {
    rejectIf(scan.isRaw(), "raw scans");
    rejectIf(scan.getReplicaId() > 0, "region replicas");
  }
}
