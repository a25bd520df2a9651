package io.rowshard.hbase;

import java.io.IOException;
import java.util.Arrays;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.RegionLocator;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;

/**
 * Creates the target of HBase's {@code CopyTable}: an empty table with the source's descriptor and
 * split keys. As there, settings prefixed with {@value #TARGET_PREFIX} select the target's cluster.
 */
public final class CopySchema extends Configured implements Tool {
  private static final String TARGET_PREFIX = "hbase.mapred.output.";

  CopySchema() {}

  public static void main(String[] arguments) throws Exception {
    System.exit(ToolRunner.run(HBaseConfiguration.create(), new CopySchema(), arguments));
  }

  @Override
  public int run(String[] arguments) throws IOException {
    if (arguments.length != 2) {
      System.err.println("usage: CopySchema [-DKEY=VALUE]... SOURCE_TABLE TARGET_TABLE");
      return 2;
    }
    TableName sourceName = TableName.valueOf(arguments[0]);
    TableName targetName = TableName.valueOf(arguments[1]);
    Configuration targetConfiguration =
        HBaseConfiguration.createClusterConf(getConf(), null, TARGET_PREFIX);
    try (Connection source = ConnectionFactory.createConnection(getConf());
        Table sourceTable = source.getTable(sourceName);
        RegionLocator sourceRegions = source.getRegionLocator(sourceName);
        Connection target = ConnectionFactory.createConnection(targetConfiguration);
        Admin targetAdmin = target.getAdmin()) {
      var descriptor = TableDescriptorBuilder.copy(targetName, sourceTable.getDescriptor());
      byte[][] startKeys = sourceRegions.getStartKeys();
      targetAdmin.createTable(descriptor, Arrays.copyOfRange(startKeys, 1, startKeys.length));
      System.out.printf("Created table=%s with region_count=%d%n", targetName, startKeys.length);
    }
    return 0;
  }
}
