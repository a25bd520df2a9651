package io.rowshard.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import io.rowshard.protocol.proto.ClusterStatus;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

final class UpgradeBlockersTest {
  @Test
  void removedServerBlocksOnlyWhileItHasALog() throws IOException {
    assertThat(
            listBlockers(
                """
                servers { server { client_address: 'a' state: DECOMMISSIONED live: true } }
                servers { server { client_address: 'b' state: DECOMMISSIONED } }
                servers { server { client_address: 'c' declared_lost: true } }
                servers { server { client_address: 'd' max_cluster_version: 3 } }
                servers { server { client_address: 'e' max_cluster_version: 4 live: true } }
                """))
        .containsExactly("server a runs an older release");
  }

  @Test
  void everyCoordinatorMustRunAndSupportTheVersion() throws IOException {
    assertThat(
            listBlockers(
                """
                coordinator_addresses: ['a', 'b', 'c'] coordinator_max_cluster_versions: [3, 3, 2]
                missing_coordinator_addresses: 'b'
                """))
        .containsExactly("coordinator b is down", "coordinator c runs an older release");
  }

  @Test
  void olderActiveCoordinatorReportsOnlyReleases() throws IOException {
    assertThat(
            listBlockers(
                """
                coordinator_addresses: ['a', 'b', 'c'] active_coordinator_address: 'b'
                coordinator_versions: ['0.3.0', '0.2.0', '0.2.0']
                """))
        .containsExactly(
            "coordinator b runs an older release", "coordinator c runs an older release");
  }

  private static List<String> listBlockers(String status) throws IOException {
    return UpgradeBlockers.listBlockers(TextFormat.parse(status, ClusterStatus.class));
  }
}
