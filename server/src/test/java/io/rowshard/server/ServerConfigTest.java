package io.rowshard.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.runtime.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ServerConfigTest {
  @Test
  void splitSizeGrowsWithTheStoredBytes() {
    Address address = new Address("server", 7400);
    ServerConfig config = ServerConfig.builder(address, address, List.of(address)).build();

    assertThat(config.computeSplitBytes(100L << 30)).isEqualTo(4L << 30);
    assertThat(config.computeSplitBytes(10_000_000_000_000L)).isEqualTo(100_000_000_000L);
  }
}
