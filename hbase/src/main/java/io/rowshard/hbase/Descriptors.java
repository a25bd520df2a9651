package io.rowshard.hbase;

import io.rowshard.client.TableDescription;
import java.io.IOException;
import java.time.Duration;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeepDeletedCells;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.exceptions.DeserializationException;

/** Validates table descriptors, and converts their time to live to and from a table's. */
final class Descriptors {
  private Descriptors() {}

  /** Throws if HBase would refuse {@code table}, or if Rowshard lacks a feature that it sets. */
  static void validateDescriptor(TableDescriptor table) throws IOException {
    Unsupported.rejectIf(!table.getCoprocessorDescriptors().isEmpty(), "coprocessors");
    Unsupported.rejectIf(table.getRegionReplication() > 1, "region replicas");
    Unsupported.rejectIf(table.isReadOnly(), "read-only tables");
    if (table.getColumnFamilyCount() == 0 || table.getTableName().isSystemTable()) {
      throw new DoNotRetryIOException(
          "table=%s needs a column family, and a namespace other than hbase"
              .formatted(table.getTableName()));
    }
    for (ColumnFamilyDescriptor family : table.getColumnFamilies()) {
      int seconds = family.getTimeToLive();
      if (seconds <= 0) {
        throw new DoNotRetryIOException("timeToLive=" + seconds + " must be positive");
      }
      Unsupported.rejectIf(
          seconds != table.getColumnFamilies()[0].getTimeToLive(),
          "a different time to live for each family");
      Unsupported.rejectIf(
          family.getMinVersions() > 0 && seconds != HConstants.FOREVER,
          "keeping cell versions beyond the time to live");
      Unsupported.rejectIf(
          family.getKeepDeletedCells() != KeepDeletedCells.FALSE, "keeping deleted cells");
      Unsupported.rejectIf(
          family.getScope() != HConstants.REPLICATION_SCOPE_LOCAL, "replication to other clusters");
      Unsupported.rejectIf(family.getEncryptionType() != null, "encryption at rest");
    }
  }

  /** Decodes the descriptor of the table {@code name}, which a restore may have renamed. */
  static TableDescriptor parseDescriptor(TableName name, byte[] encoded) {
    try {
      return TableDescriptorBuilder.copy(name, TableDescriptorBuilder.parseFrom(encoded));
    } catch (DeserializationException e) {
      throw new IllegalStateException("table=" + name + " has a malformed descriptor", e);
    }
  }

  /** Returns the time to live of a valid descriptor, which is zero if cells do not expire. */
  static Duration getTimeToLive(TableDescriptor descriptor) {
    int seconds = descriptor.getColumnFamilies()[0].getTimeToLive();
    return Duration.ofSeconds(seconds == HConstants.FOREVER ? 0 : seconds);
  }

  /** Returns {@code stored} with the time to live of {@code table} in every family. */
  static TableDescriptor applyTimeToLive(TableDescriptor stored, TableDescription table) {
    Duration timeToLive = table.options().timeToLive();
    Unsupported.rejectIf(
        timeToLive.toMillisPart() != 0 || timeToLive.toSeconds() >= HConstants.FOREVER,
        "a descriptor for table=%s, whose time to live of %s is no 32-bit number of seconds"
            .formatted(table.name(), timeToLive));
    int seconds = timeToLive.isZero() ? HConstants.FOREVER : (int) timeToLive.toSeconds();
    TableDescriptorBuilder descriptor = TableDescriptorBuilder.newBuilder(stored);
    for (ColumnFamilyDescriptor family : stored.getColumnFamilies()) {
      descriptor.modifyColumnFamily(
          ColumnFamilyDescriptorBuilder.newBuilder(family).setTimeToLive(seconds).build());
    }
    return descriptor.build();
  }
}
