package io.rowshard.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.runtime.Address;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ServerConfigTest {
  @Test
  void splitSizeGrowsWithTheStoredBytes() {
    Address address = new Address("server", 7400);
    ServerConfig config = ServerConfig.builder(address, address, List.of(address)).build();

    assertThat(config.computeSplitBytes(100L << 30)).isEqualTo(4L << 30);
    assertThat(config.computeSplitBytes(10_000_000_000_000L)).isEqualTo(100_000_000_000L);
  }

  /** The heap is two thirds of the memory, and at least 192 MiB. */
  @ParameterizedTest
  @CsvSource({"256, 24", "384, 32", "1536, 128", "6144, 512"})
  void defaultRangeMemoryIsAnEighthOfTheHeap(long memoryMebibytes, long expectedMebibytes) {
    Address address = new Address("server", 7400);
    ServerConfig config =
        ServerConfig.builder(address, address, List.of(address))
            .memoryBytes(memoryMebibytes << 20)
            .build();

    assertThat(config.rangeMemoryBytes()).isEqualTo(expectedMebibytes << 20);
  }
}
