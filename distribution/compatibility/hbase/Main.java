package example;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/** Does what the snippet does through HBase's API. */
public class Main {
  public static void main(String[] arguments) throws IOException {
    Configuration configuration = HBaseConfiguration.create();
    configuration.set("hbase.client.connection.impl", "io.rowshard.hbase.RowshardConnection");
    configuration.set("rowshard.bootstrap.servers", "127.0.0.1:7400");
    if (ReadmeSnippet.TLS_DIRECTORY != null) {
      configuration.set("rowshard.tls.dir", ReadmeSnippet.TLS_DIRECTORY);
    }
    TableName name = TableName.valueOf("fleet");
    byte[] key = Bytes.toBytes("truck-17");
    byte[] family = Bytes.toBytes("f");
    byte[] qualifier = Bytes.toBytes("trips");
    try (var connection = ConnectionFactory.createConnection(configuration)) {
      connection
          .getAdmin()
          .createTable(
              TableDescriptorBuilder.newBuilder(name)
                  .setColumnFamily(ColumnFamilyDescriptorBuilder.of(family))
                  .build());
      try (var mutator = connection.getBufferedMutator(name)) {
        mutator.mutate(new Increment(key).addColumn(family, qualifier, 1));
      }
      byte[] trips = connection.getTable(name).get(new Get(key)).getValue(family, qualifier);
      System.out.println(Bytes.toLong(trips));
    }
  }
}
