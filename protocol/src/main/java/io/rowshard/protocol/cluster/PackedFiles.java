package io.rowshard.protocol.cluster;

import static io.rowshard.protocol.cluster.IntegerColumns.readAtMost;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.rowshard.protocol.proto.FileInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/** A compact encoding of a list of files. docs/internals/formats/metadata.md specifies it. */
final class PackedFiles {
  // How an entry names its holders.
  private static final int REPLICAS = 0;
  private static final int CONSECUTIVE_SHARDS = 1;
  private static final int LISTED_SHARDS = 2;

  /** This and higher tags repeat the holders of an entry with the tag {@link #REPLICAS}. */
  private static final int FIRST_REPETITION = 3;

  private PackedFiles() {}

  static ByteString encode(List<FileInfo> files) throws IOException {
    ByteString.Output bytes = ByteString.newOutput();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes, 256);
    Map<FileInfo, Integer> tagsByHolders = new HashMap<>();
    long previousId = 0;
    for (FileInfo file : files) {
      output.writeSInt64NoTag(file.getFileId() - previousId);
      previousId = file.getFileId();
      output.writeUInt64NoTag(file.getLength());
      if (Replicas.isCoded(file)) {
        writeShards(file, output);
        continue;
      }
      Integer tag =
          tagsByHolders.putIfAbsent(
              file.toBuilder().clearFileId().clearLength().build(),
              FIRST_REPETITION + tagsByHolders.size());
      output.writeUInt32NoTag(tag == null ? REPLICAS : tag);
      if (tag == null) {
        writeHolders(file, output);
      }
    }
    output.flush();
    return bytes.toByteString();
  }

  /** Passes each ID to {@code filter}, in order, and builds only the files that it accepts. */
  static List<FileInfo> decode(ByteString bytes, LongPredicate filter) throws IOException {
    CodedInputStream input = bytes.newCodedInput();
    List<FileInfo> files = new ArrayList<>();
    // Files with the same holders share a builder, and thus one list of server IDs.
    List<FileInfo.Builder> repeatableHolders = new ArrayList<>();
    long fileId = 0;
    while (!input.isAtEnd()) {
      fileId += input.readSInt64();
      long length = input.readUInt64();
      int tag = readAtMost(input, "holdersTag", FIRST_REPETITION + repeatableHolders.size() - 1);
      boolean isSelected = filter.test(fileId);
      if (!isSelected && (tag == CONSECUTIVE_SHARDS || tag == LISTED_SHARDS)) {
        skipShards(input, tag, bytes.size());
        continue;
      }
      FileInfo.Builder file =
          tag >= FIRST_REPETITION
              ? repeatableHolders.get(tag - FIRST_REPETITION)
              : readHolders(input, bytes.size());
      if (tag == REPLICAS) {
        repeatableHolders.add(file);
      } else if (tag < FIRST_REPETITION) {
        file.setCellBytes(input.readUInt32());
        long expectedId = fileId;
        for (int index = 0; index < file.getServerIdsCount(); index++) {
          expectedId += tag == LISTED_SHARDS ? input.readSInt64() : 0;
          file.addShardIds(expectedId++);
        }
      }
      if (isSelected) {
        files.add(file.setFileId(fileId).setLength(length).build());
      }
    }
    return files;
  }

  private static void skipShards(CodedInputStream input, int tag, int maxCount) throws IOException {
    int count = readAtMost(input, "holderCount", maxCount);
    skipVarints(input, count);
    input.skipRawBytes(Integer.BYTES);
    skipVarints(input, 1 + (tag == LISTED_SHARDS ? count : 0));
  }

  private static void skipVarints(CodedInputStream input, int count) throws IOException {
    for (int index = 0; index < count; index++) {
      input.readRawVarint64();
    }
  }

  private static void writeShards(FileInfo file, CodedOutputStream output) throws IOException {
    boolean isConsecutive = true;
    for (int index = 0; index < file.getShardIdsCount(); index++) {
      isConsecutive &= file.getShardIds(index) == file.getFileId() + index;
    }
    output.writeUInt32NoTag(isConsecutive ? CONSECUTIVE_SHARDS : LISTED_SHARDS);
    writeHolders(file, output);
    output.writeUInt32NoTag(file.getCellBytes());
    if (!isConsecutive) {
      long expectedId = file.getFileId();
      for (long shardId : file.getShardIdsList()) {
        output.writeSInt64NoTag(shardId - expectedId);
        expectedId = shardId + 1;
      }
    }
  }

  private static void writeHolders(FileInfo file, CodedOutputStream output) throws IOException {
    output.writeUInt32NoTag(file.getServerIdsCount());
    for (int serverId : file.getServerIdsList()) {
      output.writeUInt32NoTag(serverId);
    }
    output.writeFixed32NoTag(file.getIncarnationHash());
  }

  private static FileInfo.Builder readHolders(CodedInputStream input, int maxCount)
      throws IOException {
    FileInfo.Builder file = FileInfo.newBuilder();
    for (int count = readAtMost(input, "holderCount", maxCount); count > 0; count--) {
      file.addServerIds(input.readUInt32());
    }
    return file.setIncarnationHash(input.readFixed32());
  }
}
