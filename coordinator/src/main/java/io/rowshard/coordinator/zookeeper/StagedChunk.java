package io.rowshard.coordinator.zookeeper;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import java.util.ArrayList;
import java.util.List;

/**
 * The stored form of a part of a batch that exceeds one transaction. It has a version of its own,
 * because a new term applies chunks before it reads the cluster record.
 *
 * <pre>
 * chunk:  formatVersion:u8  writeCount:u24  write*
 * write:  keyLength:u16  key  valueLength:i32  value
 * </pre>
 */
final class StagedChunk {
  private static final int FORMAT_VERSION = 0;
  private static final int WRITE_COUNT_BITS = 24;
  private static final int MAX_WRITE_COUNT = (1 << WRITE_COUNT_BITS) - 1;
  private static final int DELETION_LENGTH = -1;

  private StagedChunk() {}

  static byte[] encode(List<Write> writes) {
    checkArgument(
        writes.size() <= MAX_WRITE_COUNT,
        "writeCount=%s exceeds %s",
        writes.size(),
        MAX_WRITE_COUNT);
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    output.writeInt((FORMAT_VERSION << WRITE_COUNT_BITS) | writes.size());
    for (Write write : writes) {
      output.writeUTF(write.key());
      ByteString value = write.value();
      if (value == null) {
        output.writeInt(DELETION_LENGTH);
      } else {
        output.writeInt(value.size());
        output.write(value.toByteArray());
      }
    }
    return output.toByteArray();
  }

  /** Throws {@link IllegalStateException} for another format version, which stops the process. */
  static List<Write> decode(byte[] chunk) {
    ByteArrayDataInput input = ByteStreams.newDataInput(chunk);
    int header = input.readInt();
    int formatVersion = header >>> WRITE_COUNT_BITS;
    checkState(
        formatVersion == FORMAT_VERSION,
        "a staged chunk has format version %s, expected %s",
        formatVersion,
        FORMAT_VERSION);
    List<Write> writes = new ArrayList<>();
    for (int remainingCount = header & MAX_WRITE_COUNT; remainingCount > 0; remainingCount--) {
      String key = input.readUTF();
      int length = input.readInt();
      if (length == DELETION_LENGTH) {
        writes.add(new Write(key, null));
      } else {
        byte[] value = new byte[length];
        input.readFully(value);
        writes.add(new Write(key, UnsafeByteOperations.unsafeWrap(value)));
      }
    }
    return writes;
  }
}
