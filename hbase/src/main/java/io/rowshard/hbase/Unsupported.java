package io.rowshard.hbase;

import java.util.Map;
import java.util.Set;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.OperationWithAttributes;
import org.apache.hadoop.hbase.client.Query;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.io.TimeRange;

/** Rejects the HBase features that Rowshard lacks, so that none is ignored. */
final class Unsupported {
  /**
   * The attributes of {@code setReturnResults}, {@code setIsolationLevel} and {@code setId}. Reads
   * are always committed, which satisfies either level, and the ID is only a label for logs.
   */
  private static final Set<String> SUPPORTED_ATTRIBUTES =
      Set.of("_rr_", "_isolationlevel_", OperationWithAttributes.ID_ATRIBUTE);

  private static final Map<String, String> FEATURES_BY_ATTRIBUTE =
      Map.of(
          "_ttl",
          "cell time to live",
          "acl",
          "cell ACLs",
          "VISIBILITY",
          "visibility labels",
          "_raw_",
          "raw scans",
          "scan.attributes.metrics.enable",
          "scan metrics");

  private Unsupported() {}

  static UnsupportedOperationException create(String feature) {
    return new UnsupportedOperationException("Rowshard does not support " + feature);
  }

  static void rejectIf(boolean used, String feature) {
    if (used) {
      throw create(feature);
    }
  }

  static void rejectAttributes(OperationWithAttributes operation) {
    for (String name : operation.getAttributesMap().keySet()) {
      if (!SUPPORTED_ATTRIBUTES.contains(name)) {
        throw create(FEATURES_BY_ATTRIBUTE.getOrDefault(name, "the operation attribute " + name));
      }
    }
  }

  static void rejectTimeRange(TimeRange range) {
    rejectIf(!range.isAllTime(), "time ranges");
  }

  static void rejectOptions(Get get) {
    rejectQueryOptions(get, get.getMaxVersions(), get.getTimeRange());
    rejectIf(
        get.getMaxResultsPerColumnFamily() >= 0 || get.getRowOffsetPerColumnFamily() > 0,
        "column limits and offsets");
  }

  static void rejectOptions(Scan scan) {
    rejectQueryOptions(scan, scan.getMaxVersions(), scan.getTimeRange());
    rejectIf(
        scan.getMaxResultsPerColumnFamily() >= 0 || scan.getRowOffsetPerColumnFamily() > 0,
        "column limits and offsets");
    rejectIf(scan.isReversed(), "reversed scans");
    rejectIf(scan.getBatch() > 0, "Scan.setBatch");
    rejectIf(scan.isNeedCursorResult(), "cursor results");
  }

  private static void rejectQueryOptions(Query query, int maxVersions, TimeRange timeRange) {
    rejectAttributes(query);
    rejectIf(query.getFilter() != null, "filters");
    rejectIf(maxVersions > 1, "cell versions");
    rejectIf(query.getReplicaId() > 0, "region replicas");
    rejectTimeRange(timeRange);
    query.getColumnFamilyTimeRange().values().forEach(Unsupported::rejectTimeRange);
  }
}
