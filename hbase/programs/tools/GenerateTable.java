import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.BufferedMutator;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Creates TABLE with ROW_COUNT seeded rows. Keys, qualifiers and values are binary, qualifiers and
 * values can be empty, and every cell has its own timestamp.
 */
public final class GenerateTable {
  private static final List<byte[]> FAMILIES = List.of(Bytes.toBytes("d"), Bytes.toBytes("m"));
  private static final long TIMESTAMP_BOUND = 1_700_000_000_000L;
  private static final Random RANDOM = new Random(1);

  public static void main(String[] arguments) throws IOException {
    TableName name = TableName.valueOf(arguments[0]);
    int rowCount = Integer.parseInt(arguments[1]);
    try (Connection connection = ConnectionFactory.createConnection();
        Admin admin = connection.getAdmin();
        BufferedMutator mutator = connection.getBufferedMutator(name)) {
      admin.createTable(
          TableDescriptorBuilder.newBuilder(name)
              .setColumnFamilies(FAMILIES.stream().map(ColumnFamilyDescriptorBuilder::of).toList())
              .build(),
          Bytes.toByteArrays(new String[] {"truck-3", "truck-6"}));
      for (int index = 0; index < rowCount; index++) {
        mutator.mutate(generateRow(index));
      }
    }
  }

  private static Put generateRow(int rowIndex) {
    Put put = new Put(Bytes.add(Bytes.toBytes("truck-" + rowIndex + "#"), generateBytes(4)));
    int cellCount = rowIndex % 1_000 == 0 ? 2_000 : RANDOM.nextInt(1, 6);
    for (int index = 0; index < cellCount; index++) {
      put.addColumn(
          FAMILIES.get(RANDOM.nextInt(FAMILIES.size())),
          index == 1 ? generateBytes(2) : Bytes.toBytes("c:" + index),
          RANDOM.nextLong(TIMESTAMP_BOUND),
          generateBytes(rowIndex % 1_000 == 1 ? 100_000 : 30));
    }
    return put;
  }

  private static byte[] generateBytes(int maxLength) {
    byte[] bytes = new byte[RANDOM.nextInt(maxLength + 1)];
    RANDOM.nextBytes(bytes);
    return bytes;
  }
}
