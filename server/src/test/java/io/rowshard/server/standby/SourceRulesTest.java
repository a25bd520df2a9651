package io.rowshard.server.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.proto.ReadChangesResponse;
import io.rowshard.protocol.proto.TableInfo;
import org.junit.jupiter.api.Test;

final class SourceRulesTest {
  private static final ReadChangesResponse OLDER_RESPONSE =
      ReadChangesResponse.getDefaultInstance();

  @Test
  void responseWithoutACutoffUsesThatOfAnotherServer() {
    assertThat(chooseCutoffMillis(OLDER_RESPONSE, 140_000)).isEqualTo(140_000);
  }

  @Test
  void responseWithoutAnyCutoffUsesTheMirroredExpiryTime() {
    assertThat(chooseCutoffMillis(OLDER_RESPONSE, 0)).isEqualTo(90_000);
  }

  @Test
  void ownCutoffOfAResponseHasPriority() {
    var response = ReadChangesResponse.newBuilder().setRowCutoffMillis(139_000).build();

    assertThat(chooseCutoffMillis(response, 140_000)).isEqualTo(139_000);
  }

  private static long chooseCutoffMillis(ReadChangesResponse response, long earlierCutoffMillis) {
    TableInfo.Builder table = TableInfo.newBuilder();
    table.getOptionsBuilder().setTimeToLiveMillis(10_000);
    table.getReplicationBuilder().setRetentionTimeMillis(100_000);
    return SourceRules.chooseRowCutoffMillis(
        response, table.build(), /* watermarkMillis= */ 151_000, earlierCutoffMillis);
  }
}
