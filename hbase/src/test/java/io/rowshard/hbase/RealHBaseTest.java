package io.rowshard.hbase;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Checks that the transcript which Rowshard must reproduce is what HBase does. */
@EnabledIfSystemProperty(named = RealHBaseTest.ADDRESS_PROPERTY, matches = ".+")
final class RealHBaseTest {
  static final String ADDRESS_PROPERTY = "rowshard.test.zookeeper";

  static List<String> readExpectedTranscript() throws IOException {
    return Files.readAllLines(Path.of("src/test/resources/hbase-transcript.txt"));
  }

  @Test
  void hbaseProducesTheTranscript() throws Exception {
    Configuration configuration = HBaseConfiguration.create();
    configuration.set(HConstants.ZOOKEEPER_QUORUM, System.getProperty(ADDRESS_PROPERTY));
    try (Connection connection = ConnectionFactory.createConnection(configuration)) {
      List<String> transcript = new CompatibilityProgram(connection).run();
      Files.write(Path.of("target/hbase-transcript.txt"), transcript);
      assertThat(transcript).containsExactlyElementsOf(readExpectedTranscript());
    }
  }
}
