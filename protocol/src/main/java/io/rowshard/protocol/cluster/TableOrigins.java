package io.rowshard.protocol.cluster;

import io.rowshard.protocol.proto.TableInfo;

/** Relates the tables that restores have copied from one table, directly or through others. */
public final class TableOrigins {
  private TableOrigins() {}

  /** Returns the name under which the data of {@code table} was first stored. */
  public static String getOriginName(TableInfo table) {
    return table.getOriginName().isEmpty() ? table.getName() : table.getOriginName();
  }

  /** Returns the ID of the table that first stored the data of {@code table}, or 0 if unknown. */
  public static int getOriginTableId(TableInfo table) {
    return TableExpiry.hasSnapshotPause(table) ? table.getOriginTableId() : table.getTableId();
  }

  /** Returns whether a restore in the history of {@code table} did not record its source. */
  public static boolean hasUnrecordedRestore(TableInfo table) {
    return table.getExpiryPausesList().stream()
        .anyMatch(
            pause ->
                !pause.getClockStep() && pause.hasEndMillis() && !pause.hasExpiredBeforeMillis());
  }

  /** Returns whether {@code table} may hold data of any other table. */
  public static boolean hasUnknownOrigin(TableInfo table) {
    return hasUnrecordedRestore(table) && !table.getOriginDeclared();
  }

  /** Returns a copy of {@code table} with the origin that an operator has named. */
  public static TableInfo.Builder declareOrigin(TableInfo table, String originName) {
    return table.toBuilder()
        .setOriginName(originName.equals(table.getName()) ? "" : originName)
        .setOriginDeclared(true);
  }

  /**
   * Returns a copy of a snapshot's {@code table} that can take another ID. If its origin's ID is
   * unknown, its own still tells the origin from the later tables of that name.
   */
  public static TableInfo.Builder recordOriginIdLimit(TableInfo table) {
    boolean isFirstSnapshot =
        table.getExpiryPausesList().stream().filter(pause -> !pause.getClockStep()).count() == 1;
    return table.getOriginTableId() == 0 && table.getOriginIdLimit() == 0 && isFirstSnapshot
        ? table.toBuilder().setOriginIdLimit(table.getTableId())
        : table.toBuilder();
  }

  /** Returns a copy of a snapshot's {@code table} with another name and the same origin. */
  public static TableInfo.Builder renameTable(TableInfo table, String name) {
    String originName = getOriginName(table);
    return recordOriginIdLimit(table)
        .setName(name)
        .setOriginName(originName.equals(name) ? "" : originName);
  }
}
