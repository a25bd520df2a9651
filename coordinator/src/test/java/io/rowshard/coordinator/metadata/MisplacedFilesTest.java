package io.rowshard.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.ServerInfo;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MisplacedFilesTest {
  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void countsARunWithTwoReplicasOnOneMachine(String lastRack) {
    MisplacedFiles files = new MisplacedFiles();
    files.setServers(
        List.of(
            createServer(1, "shared", "a"),
            createServer(2, "shared", "a"),
            createServer(3, "third", "a"),
            createServer(4, "fourth", lastRack)));

    files.addRun(FileInfo.newBuilder().addAllServerIds(List.of(1, 3, 4)).build());
    assertThat(files.countFiles()).isZero();

    files.addRun(FileInfo.newBuilder().addAllServerIds(List.of(1, 2, 4)).build());
    assertThat(files.countFiles()).isOne();
  }

  private static ServerInfo createServer(int serverId, String machine, String rack) {
    return ServerInfo.newBuilder()
        .setServerId(serverId)
        .setMachine(machine)
        .setRack(rack)
        .setLive(true)
        .build();
  }
}
