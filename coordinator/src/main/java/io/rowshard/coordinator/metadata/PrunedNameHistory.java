package io.rowshard.coordinator.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.EvictingQueue;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.rowshard.protocol.cluster.TableOrigins;
import io.rowshard.protocol.proto.PrunedTableNames;
import io.rowshard.protocol.proto.PrunedTableNames.RestoredTable;
import io.rowshard.protocol.proto.TableInfo;
import java.util.Queue;
import java.util.stream.LongStream;

/** The names of the latest pruned tables, so that a purge can tell them from misspelled names. */
final class PrunedNameHistory {
  private static final int MAX_NAME_COUNT = 1_000;

  /** No table has the empty name. */
  private static final long UNKNOWN_ORIGIN_HASH = hashName("");

  private final Queue<Long> nameHashes = EvictingQueue.create(MAX_NAME_COUNT);
  private final Queue<RestoredTable> restoredTables = EvictingQueue.create(MAX_NAME_COUNT);

  PrunedNameHistory(ByteString record) {
    PrunedTableNames names = MetadataCodec.decode(PrunedTableNames.parser(), record);
    nameHashes.addAll(names.getNameHashesList());
    restoredTables.addAll(names.getRestoredTablesList());
  }

  void addTable(TableInfo table) {
    nameHashes.add(hashName(table.getName()));
    boolean hasUnknownOrigin = TableOrigins.hasUnknownOrigin(table);
    if (hasUnknownOrigin || !table.getOriginName().isEmpty()) {
      restoredTables.add(
          RestoredTable.newBuilder()
              .setNameHash(hashName(table.getName()))
              .setOriginNameHash(
                  hasUnknownOrigin ? UNKNOWN_ORIGIN_HASH : hashName(table.getOriginName()))
              .setDropVersion(table.getMapVersion())
              .build());
    }
  }

  LongStream streamDropVersions(String name, String originName) {
    long nameHash = hashName(name);
    long originNameHash = hashName(originName);
    return restoredTables.stream()
        .filter(table -> table.getNameHash() == nameHash)
        .filter(
            table ->
                table.getOriginNameHash() == originNameHash
                    || table.getOriginNameHash() == UNKNOWN_ORIGIN_HASH)
        .mapToLong(RestoredTable::getDropVersion);
  }

  boolean containsName(String name) {
    return nameHashes.contains(hashName(name));
  }

  ByteString encodeRecord() {
    return PrunedTableNames.newBuilder()
        .addAllNameHashes(nameHashes)
        .addAllRestoredTables(restoredTables)
        .build()
        .toByteString();
  }

  private static long hashName(String name) {
    return Hashing.farmHashFingerprint64().hashString(name, UTF_8).asLong();
  }
}
