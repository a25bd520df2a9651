package io.rowshard.cli.admin;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.cli.data.Output;
import io.rowshard.client.Admin;
import io.rowshard.client.Quota;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rowshard quota}. */
@Command(
    name = "quota",
    description = "Limits the rate of writes to tables.",
    synopsisSubcommandLabel = "COMMAND")
public final class QuotaCommand {
  @Command(
      name = "set",
      description = "Limits all clients' writes to a table together, by either rows or bytes.")
  void setQuota(
      @Parameters(paramLabel = "TABLE") String table,
      @Option(names = "--rows-per-second", paramLabel = "N", description = "Counts mutations.")
          @Nullable Long rowsPerSecond,
      @Option(
              names = "--bytes-per-second",
              paramLabel = "N",
              description = "Counts the mutations' keys, columns, values and headers.")
          @Nullable Long bytesPerSecond,
      @Mixin AdminOptions options) {
    checkArgument(
        (rowsPerSecond == null) != (bytesPerSecond == null),
        "pass exactly one of --rows-per-second and --bytes-per-second");
    Quota quota =
        new Quota(
            validateRate("--rows-per-second", rowsPerSecond),
            validateRate("--bytes-per-second", bytesPerSecond));
    options.apply(
        admin -> admin.setQuota(table, quota),
        "table " + table + " has a quota of " + describeQuota(quota));
  }

  private static long validateRate(String option, @Nullable Long rate) {
    checkArgument(rate == null || rate > 0, "%s=%s must be at least 1", option, rate);
    return rate == null ? 0 : rate;
  }

  private static String describeQuota(Quota quota) {
    return quota.rowsPerSecond() > 0
        ? quota.rowsPerSecond() + " rows/s"
        : quota.bytesPerSecond() + " bytes/s";
  }

  @Command(name = "delete", description = "Removes a table's quota.")
  void deleteQuota(@Parameters(paramLabel = "TABLE") String table, @Mixin AdminOptions options) {
    options.apply(admin -> admin.deleteQuota(table), "table " + table + " has no quota");
  }

  @Command(name = "list", description = "Lists the tables that have a quota.")
  void listQuotas(@Mixin AdminOptions options) {
    List<List<Object>> rows = new ArrayList<>();
    List<Object> json = new ArrayList<>();
    options
        .query(Admin::listQuotas)
        .forEach(
            (table, quota) -> {
              rows.add(List.of(table, describeQuota(quota)));
              json.add(
                  quota.rowsPerSecond() > 0
                      ? Output.createObject(
                          "table", table, "rows_per_second", quota.rowsPerSecond())
                      : Output.createObject(
                          "table", table, "bytes_per_second", quota.bytesPerSecond()));
            });
    options.output.printTable(List.of("TABLE", "QUOTA"), rows, json);
  }
}
