package io.rowshard.cli;

import java.io.IOException;
import java.net.BindException;

/** Binds test clusters to free ports below the ephemeral range. */
final class TestPorts {
  private static final int FIRST_BASE_PORT = Integer.getInteger("rowshard.test.basePort", 8_000);
  private static final int STRIDE = 30;
  private static final int SLOT_COUNT = 16;

  private TestPorts() {}

  /** Builds the cluster on a base port at which all its ports are free. */
  static LocalCluster buildCluster(LocalCluster.Builder builder) throws IOException {
    builder
        .setting("memory", "256MiB")
        .setting("java-options", "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -XX:-AlwaysPreTouch");
    // Concurrent builds on one machine start at different slots.
    int firstSlot = (int) (ProcessHandle.current().pid() % SLOT_COUNT);
    for (int attempt = 0; ; attempt++) {
      try {
        return builder
            .basePort(FIRST_BASE_PORT + (firstSlot + attempt) % SLOT_COUNT * STRIDE)
            .build();
      } catch (BindException e) {
        if (attempt + 1 == SLOT_COUNT) {
          throw e;
        }
      }
    }
  }
}
