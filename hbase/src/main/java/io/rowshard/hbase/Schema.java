package io.rowshard.hbase;

import java.io.IOException;
import java.util.Collection;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotEnabledException;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.regionserver.NoSuchColumnFamilyException;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * What HBase knows about a table and Rowshard does not.
 *
 * @param tableId the ID of the Rowshard table that this schema belongs to
 * @param descriptor null for a table that was not created through the HBase API; such a table
 *     accepts any family
 */
record Schema(TableName name, int tableId, @Nullable TableDescriptor descriptor, boolean disabled) {
  /** Throws unless the table is enabled and has all {@code families}. */
  void checkAccess(Collection<byte[]> families) throws IOException {
    if (disabled) {
      throw new TableNotEnabledException(name);
    }
    for (byte[] family : families) {
      if (descriptor != null && !descriptor.hasColumnFamily(family)) {
        throw new NoSuchColumnFamilyException(
            "table=" + name + " has no family=" + Bytes.toStringBinary(family));
      }
    }
  }

  /** Returns how many versions of a cell HBase would keep in {@code family}. */
  int getMaxVersions(byte[] family) {
    return descriptor != null && descriptor.hasColumnFamily(family)
        ? descriptor.getColumnFamily(family).getMaxVersions()
        : 1;
  }

  TableDescriptor requireDescriptor() {
    if (descriptor == null) {
      throw Unsupported.create(
          "a descriptor for table=" + name + ", which was not created through the HBase API");
    }
    return descriptor;
  }
}
