package io.rowshard.hbase;

import java.util.Collection;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * A cell has one version. A family may allow more, but an operation whose result could then depend
 * on older versions is refused.
 */
final class Versions {
  private Versions() {}

  static boolean areAllowed(byte[] family, Schema schema) {
    TableDescriptor table = schema.descriptor();
    ColumnFamilyDescriptor descriptor = table == null ? null : table.getColumnFamily(family);
    return descriptor != null && descriptor.getMaxVersions() > 1;
  }

  static void rejectIfAllowed(byte[] family, Schema schema, String operation) {
    if (areAllowed(family, schema)) {
      throw Unsupported.create(
          "cell versions, which %s needs in family=%s with VERSIONS above 1"
              .formatted(operation, Bytes.toStringBinary(family)));
    }
  }

  static void checkRead(Scan scan, Collection<byte[]> families, Schema schema) {
    if (scan.getMaxVersions() > 1) {
      families.forEach(family -> rejectIfAllowed(family, schema, "a read of several versions"));
    }
    if (scan.hasFilter()) {
      Filters.flattenTree(scan.getFilter())
          .filter(Filters::dependsOnVersions)
          .map(filter -> filter.getClass().getSimpleName())
          .forEach(name -> families.forEach(family -> rejectIfAllowed(family, schema, name)));
    }
  }
}
