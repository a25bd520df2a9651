package io.rowshard.coordinator.metadata;

/** The keys of the metadata store. Each prefix is followed by a decimal ID. */
public final class MetadataKeys {
  public static final String CLUSTER = "cluster";
  public static final String COMMAND_HISTORY = "command-history";
  public static final String PRUNED_TABLE_NAMES = "pruned-table-names";
  public static final String SERVER = "server-";
  public static final String LOG = "log-";
  public static final String REGISTRATION = "registration-";
  public static final String TABLE = "table-";
  public static final String RANGE = "range-";
  public static final String LOSS = "loss-";

  private MetadataKeys() {}
}
