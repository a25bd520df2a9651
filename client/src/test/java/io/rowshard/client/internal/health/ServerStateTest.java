package io.rowshard.client.internal.health;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerStateTest {
  @ParameterizedTest
  @CsvSource({
    "OVERDUE_REQUEST, LATE",
    "OVERDUE_REQUEST ON_TIME, HEALTHY",
    "OVERDUE_REQUEST SILENCE, SILENT",
    "SILENCE OVERDUE_REQUEST, LATE",
    "SILENCE CONNECTION_LOSS, DOWN",
    "CONNECTION_LOSS CONNECTION_LOSS ON_TIME, RECONNECTING",
    "CONNECTION_LOSS REPLY, HEALTHY",
    "CONNECTION_LOSS SILENCE, DOWN",
    "CONNECT_FAILURE ON_TIME OVERDUE_REQUEST CONNECTION_LOSS, DOWN",
    "CONNECT_FAILURE REPLY, HEALTHY",
    "CONNECT_FAILURE NO_WORK, HEALTHY"
  })
  void eventsLeadFromHealthyToTheExpectedState(String events, ServerState expected) {
    ServerState state = ServerState.HEALTHY;
    for (String event : Splitter.on(' ').split(events)) {
      state = state.getSuccessor(ServerState.Event.valueOf(event));
    }

    assertThat(state).isEqualTo(expected);
  }
}
