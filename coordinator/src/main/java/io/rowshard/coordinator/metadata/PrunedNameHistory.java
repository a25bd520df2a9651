package io.rowshard.coordinator.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.EvictingQueue;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.rowshard.protocol.proto.PrunedTableNames;
import java.util.Queue;

/** The names of the latest pruned tables, so that a purge can tell them from misspelled names. */
final class PrunedNameHistory {
  private static final int MAX_NAME_COUNT = 1_000;

  private final Queue<Long> nameHashes = EvictingQueue.create(MAX_NAME_COUNT);

  PrunedNameHistory(ByteString record) {
    nameHashes.addAll(MetadataCodec.decode(PrunedTableNames.parser(), record).getNameHashesList());
  }

  void addName(String name) {
    nameHashes.add(hashName(name));
  }

  boolean containsName(String name) {
    return nameHashes.contains(hashName(name));
  }

  ByteString encodeRecord() {
    return PrunedTableNames.newBuilder().addAllNameHashes(nameHashes).build().toByteString();
  }

  private static long hashName(String name) {
    return Hashing.farmHashFingerprint64().hashString(name, UTF_8).asLong();
  }
}
