import java.io.IOException;
import java.time.Duration;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.util.Bytes;

/** Prints each cell of the named tables: table, row key, column, timestamp, length and value. */
public final class PrintTables {
  public static void main(String[] names) throws IOException {
    try (Connection connection = ConnectionFactory.createConnection()) {
      for (String name : names) {
        try (Table table = connection.getTable(TableName.valueOf(name));
            ResultScanner scanner = table.getScanner(new Scan())) {
          for (Result row : scanner) {
            row.listCells().forEach(cell -> System.out.println(name + "\t" + formatCell(cell)));
          }
        }
      }
    }
  }

  private static String formatCell(Cell cell) {
    return "%s\t%s:%s\t%s\t%d\t%s"
        .formatted(
            Bytes.toStringBinary(CellUtil.cloneRow(cell)),
            Bytes.toStringBinary(CellUtil.cloneFamily(cell)),
            Bytes.toStringBinary(CellUtil.cloneQualifier(cell)),
            formatTimestamp(cell.getTimestamp()),
            cell.getValueLength(),
            Bytes.toStringBinary(CellUtil.cloneValue(cell)));
  }

  /** A timestamp of the last hour was read from a clock, so it differs between two runs. */
  private static String formatTimestamp(long timestamp) {
    long ageMillis = System.currentTimeMillis() - timestamp;
    return Math.abs(ageMillis) < Duration.ofHours(1).toMillis() ? "now" : Long.toString(timestamp);
  }
}
