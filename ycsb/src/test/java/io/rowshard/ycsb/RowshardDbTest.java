package io.rowshard.ycsb;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.cli.LocalCluster;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.Vector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import site.ycsb.ByteIterator;
import site.ycsb.Status;
import site.ycsb.StringByteIterator;

@SuppressWarnings("JdkObsolete") // YCSB's signatures use Vector.
final class RowshardDbTest {
  private static final String TABLE = "usertable";

  @Test
  void createsTheTableAndRunsEveryOperation(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .serverCount(3)
            .basePort(Integer.getInteger("rowshard.test.basePort", 22_000))
            .build()) {
      cluster.start();
      RowshardDb db = new RowshardDb();
      db.getProperties()
          .setProperty(RowshardDb.BOOTSTRAP_SERVERS_PROPERTY, cluster.getBootstrapServers());
      db.init();
      try {
        runOperations(db);
      } finally {
        db.cleanup();
      }
    }
  }

  private static void runOperations(RowshardDb db) {
    for (String key : List.of("user1", "user5", "user7", "user9")) {
      assertThat(
              db.insert(
                  TABLE, key, StringByteIterator.getByteIteratorMap(Map.of("a", key, "b", "old"))))
          .isEqualTo(Status.OK);
    }
    assertThat(db.update(TABLE, "user5", StringByteIterator.getByteIteratorMap(Map.of("b", "new"))))
        .isEqualTo(Status.OK);
    assertThat(db.delete(TABLE, "user7")).isEqualTo(Status.OK);

    Map<String, ByteIterator> row = new HashMap<>();
    assertThat(db.read(TABLE, "user7", null, row)).isEqualTo(Status.NOT_FOUND);
    assertThat(db.read(TABLE, "user5", null, row)).isEqualTo(Status.OK);
    assertThat(StringByteIterator.getStringMap(row)).isEqualTo(Map.of("a", "user5", "b", "new"));

    Vector<HashMap<String, ByteIterator>> rows = new Vector<>();
    assertThat(db.scan(TABLE, "user2", 2, Set.of("a"), rows)).isEqualTo(Status.OK);
    assertThat(rows.stream().map(StringByteIterator::getStringMap).toList())
        .containsExactly(Map.of("a", "user5"), Map.of("a", "user9"));
    assertThat(db.read("absent", "user1", null, row)).isEqualTo(Status.ERROR);
  }
}
