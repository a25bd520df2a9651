package io.rowshard.coordinator.metadata;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.proto.CommandHistoryRecord;
import io.rowshard.protocol.proto.CommandHistoryRecord.Command;
import io.rowshard.protocol.proto.CommandId;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * The latest administrative commands that have taken effect. It is stored with their changes, so no
 * retry or delayed copy of one undoes a later command, in any term.
 */
public final class CommandHistory {
  static final int MAX_COMMAND_COUNT = 1_000;

  /** Changes the metadata, or throws without a change. */
  public interface Change {
    void apply() throws RpcException;
  }

  private final BiConsumer<String, ByteString> entryWriter;
  private final Long2ObjectLinkedOpenHashMap<Command> commandsByToken =
      new Long2ObjectLinkedOpenHashMap<>();
  private long evictedMapVersion;

  CommandHistory(Map<String, ByteString> entries, BiConsumer<String, ByteString> entryWriter) {
    this.entryWriter = entryWriter;
    CommandHistoryRecord record =
        MetadataCodec.decode(
            CommandHistoryRecord.parser(),
            entries.getOrDefault(MetadataKeys.COMMAND_HISTORY, ByteString.EMPTY));
    record.getCommandsList().forEach(command -> commandsByToken.put(command.getToken(), command));
    evictedMapVersion = record.getEvictedMapVersion();
  }

  /** Throws if the command is so old that its entry may have been evicted. */
  boolean containsCommand(CommandId id) throws RpcException {
    if (commandsByToken.getAndMoveToLast(id.getToken()) != null) {
      return true;
    }
    if (id.getFirstMapVersion() < evictedMapVersion) {
      throw new RpcException(
          Code.UNAVAILABLE,
          "the command may have taken effect: it has first_map_version=%d, but the command history starts after map_version=%d"
              .formatted(id.getFirstMapVersion(), evictedMapVersion));
    }
    return false;
  }

  void addCommand(CommandId id, long mapVersion) {
    commandsByToken.put(
        id.getToken(),
        Command.newBuilder().setToken(id.getToken()).setMapVersion(mapVersion).build());
    if (commandsByToken.size() > MAX_COMMAND_COUNT) {
      evictedMapVersion =
          Math.max(evictedMapVersion, commandsByToken.removeFirst().getMapVersion());
    }
    entryWriter.accept(
        MetadataKeys.COMMAND_HISTORY,
        CommandHistoryRecord.newBuilder()
            .addAllCommands(commandsByToken.values())
            .setEvictedMapVersion(evictedMapVersion)
            .build()
            .toByteString());
  }
}
