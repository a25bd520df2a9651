package io.rowshard.hbase;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotEnabledException;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.regionserver.NoSuchColumnFamilyException;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * What HBase knows about a table and Rowshard does not.
 *
 * @param descriptor null for a table that was not created through the HBase API; such a table
 *     accepts any family
 * @param deletionIdsByFamily the deleted families that may still have cells, each with the ID of
 *     the change that deleted it
 */
record Schema(
    TableName name,
    @Nullable TableDescriptor descriptor,
    boolean disabled,
    ImmutableMap<Bytes, Long> deletionIdsByFamily) {
  Schema(TableName name, @Nullable TableDescriptor descriptor, boolean disabled) {
    this(name, descriptor, disabled, ImmutableMap.of());
  }

  Schema withDisabled(boolean isDisabled) {
    return new Schema(name, descriptor, isDisabled, deletionIdsByFamily);
  }

  /** Marks the families that {@code next} lacks as deleted by {@code changeId}. */
  Schema withDescriptor(TableDescriptor next, long changeId) {
    var deletionIds = ImmutableMap.<Bytes, Long>builder().putAll(deletionIdsByFamily);
    listFamiliesMissingFrom(next).forEach(family -> deletionIds.put(new Bytes(family), changeId));
    return new Schema(name, next, disabled, deletionIds.buildOrThrow());
  }

  List<byte[]> listFamiliesMissingFrom(TableDescriptor next) {
    return descriptor == null
        ? List.of()
        : descriptor.getColumnFamilyNames().stream()
            .filter(family -> !next.hasColumnFamily(family))
            .toList();
  }

  /**
   * Returns a prefix for each family, also for those that a {@link FamilyDeletion} still writes.
   */
  List<byte[]> listColumnPrefixes() {
    return descriptor == null
        ? List.of()
        : Stream.concat(
                descriptor.getColumnFamilyNames().stream(),
                deletionIdsByFamily.keySet().stream().map(Bytes::copyBytes))
            .map(Cells::getFamilyStart)
            .toList();
  }

  Schema withoutDeletion(Bytes family) {
    var remaining = Maps.filterKeys(deletionIdsByFamily, other -> !family.equals(other));
    return new Schema(name, descriptor, disabled, ImmutableMap.copyOf(remaining));
  }

  boolean hasPendingDeletion() {
    return !deletionIdsByFamily.isEmpty();
  }

  boolean isDeletionPending(byte[] family) {
    return deletionIdsByFamily.containsKey(new Bytes(family));
  }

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
