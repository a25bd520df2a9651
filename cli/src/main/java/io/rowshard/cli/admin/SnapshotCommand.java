package io.rowshard.cli.admin;

import io.rowshard.cli.data.Output;
import io.rowshard.client.Admin;
import io.rowshard.client.RestoreOption;
import io.rowshard.client.SnapshotDescription;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rowshard snapshot}. */
@Command(
    name = "snapshot",
    description = "Creates, restores, lists and deletes snapshots.",
    synopsisSubcommandLabel = "COMMAND")
public final class SnapshotCommand {
  @Command(
      name = "create",
      description = "Takes a consistent snapshot of tables, without copying them.")
  void createSnapshot(
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "TABLE", arity = "1..*") List<String> tables,
      @Mixin AdminOptions options) {
    options.apply(admin -> admin.createSnapshot(name, tables), "created snapshot " + name);
  }

  @Command(name = "restore", description = "Creates NEW_TABLE from a snapshot's copy of TABLE.")
  void restoreSnapshot(
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "TABLE") String table,
      @Parameters(paramLabel = "NEW_TABLE") String newTable,
      @Option(
              names = "--allow-damaged",
              description = "Restores the rest of a table that has lost runs.")
          boolean allowsDamage,
      @Option(
              names = "--allow-future-snapshot",
              description = "Restores a snapshot whose time is ahead of the cluster's.")
          boolean allowsFutureSnapshot,
      @Mixin AdminOptions options) {
    Set<RestoreOption> restoreOptions = EnumSet.noneOf(RestoreOption.class);
    if (allowsDamage) {
      restoreOptions.add(RestoreOption.ALLOW_DAMAGED);
    }
    if (allowsFutureSnapshot) {
      restoreOptions.add(RestoreOption.ALLOW_FUTURE_SNAPSHOT);
    }
    options.apply(
        admin -> admin.restoreSnapshot(name, table, newTable, restoreOptions),
        "restored table " + table + " of snapshot " + name + " as " + newTable);
  }

  @Command(name = "list", description = "Lists the snapshots and their tables.")
  void listSnapshots(@Mixin AdminOptions options) {
    List<List<Object>> rows = new ArrayList<>();
    List<Object> json = new ArrayList<>();
    for (SnapshotDescription snapshot : options.query(Admin::listSnapshots)) {
      String time = snapshot.time().truncatedTo(ChronoUnit.SECONDS).toString();
      String state =
          snapshot.isDamaged() ? "damaged" : snapshot.isComplete() ? "complete" : "creating";
      rows.add(List.of(snapshot.name(), time, state, String.join(" ", snapshot.tables())));
      json.add(
          Output.createObject(
              "name", snapshot.name(), "time", time, "state", state, "tables", snapshot.tables()));
    }
    options.output.printTable(List.of("SNAPSHOT", "TIME", "STATE", "TABLES"), rows, json);
  }

  @Command(name = "delete", description = "Deletes a snapshot. Tables restored from it remain.")
  void deleteSnapshot(@Parameters(paramLabel = "NAME") String name, @Mixin AdminOptions options) {
    options.apply(admin -> admin.deleteSnapshot(name), "deleted snapshot " + name);
  }
}
