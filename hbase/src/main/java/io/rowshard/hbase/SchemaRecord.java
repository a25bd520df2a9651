package io.rowshard.hbase;

import static com.google.common.collect.ImmutableMap.toImmutableMap;

import com.google.common.collect.ImmutableList;
import io.rowshard.client.SchemaAdmin.EncodedSchema;
import io.rowshard.protocol.cluster.StoredSchema;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * A schema as its table stores it; see docs/internals/formats/hbase.md.
 *
 * @param changeIds the random IDs of the latest changes, oldest first, from which a caller learns
 *     whether its own change was committed
 */
record SchemaRecord(Schema schema, List<Long> changeIds) {
  private static final int MAX_CHANGE_ID_COUNT = 32;

  SchemaRecord(Schema schema) {
    this(schema, List.of());
  }

  SchemaRecord createSuccessor(Schema nextSchema, long changeId) {
    int startIndex = Math.max(0, changeIds.size() + 1 - MAX_CHANGE_ID_COUNT);
    return new SchemaRecord(
        nextSchema,
        ImmutableList.<Long>builder()
            .addAll(changeIds.subList(startIndex, changeIds.size()))
            .add(changeId)
            .build());
  }

  /** Returns whether this record descends from the change {@code changeId} of {@code base}. */
  boolean includesChange(SchemaRecord base, long changeId) throws IOException {
    if (changeIds.contains(changeId)) {
      return true;
    }
    if (changeIds.size() == MAX_CHANGE_ID_COUNT
        && Collections.disjoint(changeIds, base.changeIds)) {
      throw new DoNotRetryIOException(
          "table=%s had at least %d concurrent changes; this change may have taken effect"
              .formatted(schema.name(), MAX_CHANGE_ID_COUNT));
    }
    return false;
  }

  EncodedSchema toEncodedSchema() {
    return new EncodedSchema(encodeRecord(), schema.listColumnPrefixes());
  }

  byte[] encodeRecord() {
    TableDescriptor descriptor = schema.descriptor();
    return new StoredSchema(
            schema.disabled(),
            descriptor == null
                ? HConstants.EMPTY_BYTE_ARRAY
                : TableDescriptorBuilder.toByteArray(descriptor),
            schema.deletionIdsByFamily().entrySet().stream()
                .map(
                    entry ->
                        new StoredSchema.Deletion(entry.getKey().copyBytes(), entry.getValue()))
                .toList(),
            changeIds)
        .encodeSchema();
  }

  static SchemaRecord decodeRecord(TableName name, byte[] encoded) {
    int formatVersion = Byte.toUnsignedInt(encoded[0]);
    Unsupported.rejectIf(
        formatVersion != StoredSchema.FORMAT_VERSION,
        "format_version=" + formatVersion + " of the schema of table=" + name);
    return parseRecord(
        name,
        StoredSchema.decodeSchema(encoded)
            .orElseThrow(
                () -> new IllegalStateException("table=" + name + " has a malformed schema")));
  }

  static SchemaRecord parseRecord(TableName name, StoredSchema stored) {
    byte[] descriptor = stored.descriptor();
    return new SchemaRecord(
        new Schema(
            name,
            descriptor.length == 0 ? null : Descriptors.parseDescriptor(name, descriptor),
            stored.disabled(),
            stored.deletions().stream()
                .collect(
                    toImmutableMap(
                        deletion -> new Bytes(deletion.family()),
                        StoredSchema.Deletion::changeId))),
        stored.changeIds());
  }
}
