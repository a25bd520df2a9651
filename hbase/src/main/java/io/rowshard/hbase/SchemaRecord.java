package io.rowshard.hbase;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.rowshard.client.SchemaAdmin.EncodedSchema;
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
  private static final int FORMAT_VERSION = 3;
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
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    output.writeByte(FORMAT_VERSION);
    output.writeBoolean(schema.disabled());
    TableDescriptor descriptor = schema.descriptor();
    writeArray(
        output,
        descriptor == null
            ? HConstants.EMPTY_BYTE_ARRAY
            : TableDescriptorBuilder.toByteArray(descriptor));
    output.writeInt(schema.deletionIdsByFamily().size());
    schema
        .deletionIdsByFamily()
        .forEach(
            (family, deletionId) -> {
              writeArray(output, family.copyBytes());
              output.writeLong(deletionId);
            });
    output.writeInt(changeIds.size());
    changeIds.forEach(output::writeLong);
    return output.toByteArray();
  }

  static SchemaRecord decodeRecord(TableName name, byte[] encoded) {
    ByteArrayDataInput input = ByteStreams.newDataInput(encoded);
    int formatVersion = input.readUnsignedByte();
    Unsupported.rejectIf(
        formatVersion != FORMAT_VERSION,
        "format_version=" + formatVersion + " of the schema of table=" + name);
    boolean disabled = input.readBoolean();
    byte[] descriptor = readArray(input);
    ImmutableMap.Builder<Bytes, Long> deletionIds = ImmutableMap.builder();
    for (int count = input.readInt(); count > 0; count--) {
      deletionIds.put(new Bytes(readArray(input)), input.readLong());
    }
    ImmutableList.Builder<Long> changeIds = ImmutableList.builder();
    for (int count = input.readInt(); count > 0; count--) {
      changeIds.add(input.readLong());
    }
    return new SchemaRecord(
        new Schema(
            name,
            descriptor.length == 0 ? null : Descriptors.parseDescriptor(name, descriptor),
            disabled,
            deletionIds.buildOrThrow()),
        changeIds.build());
  }

  private static void writeArray(ByteArrayDataOutput output, byte[] array) {
    output.writeInt(array.length);
    output.write(array);
  }

  private static byte[] readArray(ByteArrayDataInput input) {
    byte[] array = new byte[input.readInt()];
    input.readFully(array);
    return array;
  }
}
