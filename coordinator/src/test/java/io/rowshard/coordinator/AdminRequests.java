package io.rowshard.coordinator;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.ServerInfo;
import java.util.List;
import java.util.stream.IntStream;

/** Builds administrative commands. */
public final class AdminRequests {
  public static final AdminRequest GET_STATUS =
      AdminRequest.newBuilder().setGetStatus(Empty.getDefaultInstance()).build();

  private AdminRequests() {}

  /** Returns keys that sort in the order of {@code index}. */
  public static ByteString createKey(int index) {
    return ByteString.copyFromUtf8("vehicle-%08d".formatted(index));
  }

  /** The split keys have the indexes 10, 20 and so on. */
  public static AdminRequest createTable(String name, int rangeCount) {
    return createTable(
        name, IntStream.range(1, rangeCount).mapToObj(index -> createKey(10 * index)).toList());
  }

  public static AdminRequest createTable(String name, List<ByteString> splitKeys) {
    return AdminRequest.newBuilder()
        .setCreateTable(
            AdminRequest.CreateTable.newBuilder()
                .setName(name)
                .setToken(1)
                .addAllSplitKeys(splitKeys))
        .build();
  }

  static AdminRequest dropTable(int tableId) {
    return AdminRequest.newBuilder()
        .setDropTable(AdminRequest.DropTable.newBuilder().setTableId(tableId))
        .build();
  }

  static AdminRequest splitRange(long rangeId, ByteString splitKey) {
    return AdminRequest.newBuilder()
        .setSplitRange(
            AdminRequest.SplitRange.newBuilder().setRangeId(rangeId).setSplitKey(splitKey))
        .build();
  }

  static AdminRequest moveRange(long rangeId, String serverAddress) {
    return AdminRequest.newBuilder()
        .setMoveRange(
            AdminRequest.MoveRange.newBuilder().setRangeId(rangeId).setServerAddress(serverAddress))
        .build();
  }

  static AdminRequest setServerState(String serverAddress, ServerInfo.State state) {
    return AdminRequest.newBuilder()
        .setSetServerState(
            AdminRequest.SetServerState.newBuilder()
                .setServerAddress(serverAddress)
                .setState(state))
        .build();
  }

  /** Each server has its own token, because a command with an earlier one counts as a retry. */
  static AdminRequest declareLost(String serverAddress) {
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request
        .getReplicaCommandBuilder()
        .setToken(serverAddress.hashCode())
        .getDeclareLostBuilder()
        .addServerAddresses(serverAddress)
        .setConfirmed(true);
    return request.build();
  }
}
