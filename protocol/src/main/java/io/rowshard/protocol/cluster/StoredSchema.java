package io.rowshard.protocol.cluster;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The field {@code schema} of a {@code TableInfo}; see docs/internals/formats/hbase.md.
 *
 * @param descriptor empty, or a message that only the HBase adapter parses
 * @param changeIds the random IDs of the latest changes, oldest first
 */
@SuppressWarnings("ArrayRecordComponent") // Schemas are compared in their encoded form.
public record StoredSchema(
    boolean disabled, byte[] descriptor, List<Deletion> deletions, List<Long> changeIds) {
  public static final int FORMAT_VERSION = 3;

  /** A deleted family that may still have cells, with the ID of the change that deleted it. */
  public record Deletion(byte[] family, long changeId) {}

  public byte[] encodeSchema() {
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    output.writeByte(FORMAT_VERSION);
    output.writeBoolean(disabled);
    writeArray(output, descriptor);
    output.writeInt(deletions.size());
    for (Deletion deletion : deletions) {
      writeArray(output, deletion.family());
      output.writeLong(deletion.changeId());
    }
    output.writeInt(changeIds.size());
    changeIds.forEach(output::writeLong);
    return output.toByteArray();
  }

  /** Returns nothing unless {@code encoded} is a valid schema of {@link #FORMAT_VERSION}. */
  public static Optional<StoredSchema> decodeSchema(byte[] encoded) {
    ByteBuffer input = ByteBuffer.wrap(encoded);
    try {
      if (input.get() != FORMAT_VERSION) {
        return Optional.empty();
      }
      boolean disabled = input.get() != 0;
      byte[] descriptor = readArray(input);
      List<Deletion> deletions = new ArrayList<>();
      for (int count = input.getInt(); count > 0; count--) {
        deletions.add(new Deletion(readArray(input), input.getLong()));
      }
      List<Long> changeIds = new ArrayList<>();
      for (int count = input.getInt(); count > 0; count--) {
        changeIds.add(input.getLong());
      }
      return Optional.of(new StoredSchema(disabled, descriptor, deletions, changeIds));
    } catch (BufferUnderflowException e) {
      return Optional.empty();
    }
  }

  private static void writeArray(ByteArrayDataOutput output, byte[] array) {
    output.writeInt(array.length);
    output.write(array);
  }

  private static byte[] readArray(ByteBuffer input) {
    int length = input.getInt();
    if (length < 0 || length > input.remaining()) {
      throw new BufferUnderflowException();
    }
    byte[] array = new byte[length];
    input.get(array);
    return array;
  }
}
