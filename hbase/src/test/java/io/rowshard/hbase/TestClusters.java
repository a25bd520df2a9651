package io.rowshard.hbase;

import io.rowshard.cli.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;

/** The local cluster that the tests of one class share. */
final class TestClusters {
  private TestClusters() {}

  static LocalCluster buildCluster(Path directory) throws IOException {
    return LocalCluster.builder(directory)
        .serverCount(3)
        .basePort(Integer.getInteger("rowshard.test.basePort", 20_000))
        .build();
  }
}
