package io.rowshard.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.proto.CommandId;
import io.rowshard.protocol.rpc.RpcException;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CommandHistoryTest {
  @Test
  void evictedCommandIsRefusedAndARetriedOneIsKept() throws RpcException {
    Map<String, ByteString> entries = new HashMap<>();
    CommandHistory history = new CommandHistory(entries, entries::put);
    for (int token = 1; token <= CommandHistory.MAX_COMMAND_COUNT + 1; token++) {
      history.addCommand(createId(token), token + 1);
      assertThat(history.containsCommand(createId(1))).isTrue();
    }

    CommandHistory loaded = new CommandHistory(entries, entries::put);

    assertThat(loaded.containsCommand(createId(1))).isTrue();
    assertThatThrownBy(() -> loaded.containsCommand(createId(2)))
        .hasMessageContaining("may have taken effect");
    assertThat(loaded.containsCommand(createId(2 * CommandHistory.MAX_COMMAND_COUNT))).isFalse();
  }

  private static CommandId createId(int token) {
    return CommandId.newBuilder().setToken(token).setFirstMapVersion(token).build();
  }
}
