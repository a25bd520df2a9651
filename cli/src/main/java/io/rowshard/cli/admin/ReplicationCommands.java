package io.rowshard.cli.admin;

import io.rowshard.cli.data.Output;
import io.rowshard.client.Admin;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.ReplicationStatus;
import io.rowshard.client.ReplicationVerification;
import io.rowshard.client.RowshardException;
import io.rowshard.protocol.Keys;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rowshard replication}. */
@Command(
    name = "replication",
    description = "Keeps a standby of a table in another cluster, and promotes it.",
    synopsisSubcommandLabel = "COMMAND")
public final class ReplicationCommands {
  @Command(
      name = "create",
      description =
          "Creates a table in this cluster as the standby of another cluster's table, and starts its copy.")
  void createReplication(
      @Parameters(paramLabel = "TABLE") String table,
      @Option(
              names = "--source",
              required = true,
              paramLabel = "HOST:PORT",
              description = "Servers of the primary's cluster, separated by commas.")
          String sourceServers,
      @Mixin AdminOptions options) {
    options.apply(
        admin -> admin.createReplication(table, sourceServers),
        "table %s is a standby; 'rowshard replication status' shows its copy".formatted(table));
  }

  @Command(
      name = "status",
      description =
          "Shows a table's role, and its standby's lag. Exits with 1 unless the standby is complete and advances.")
  int showStatus(@Parameters(paramLabel = "TABLE") String table, @Mixin AdminOptions options) {
    ReplicationStatus status =
        options
            .query(admin -> admin.getReplicationStatus(table))
            .orElseThrow(
                () ->
                    new RowshardException(
                        ErrorCode.INVALID_ARGUMENT,
                        "table="
                            + table
                            + " has no replication; see 'rowshard replication create'"));
    List<String> lines = new ArrayList<>();
    lines.add(
        "table %s is %s in generation %d"
            .formatted(table, formatRole(status), status.generation()));
    lines.add("other cluster: " + String.join(",", status.peerAddresses()));
    status
        .watermark()
        .ifPresent(
            time ->
                lines.add(
                    "the standby has every write from before %s, a lag of %d ms"
                        .formatted(time, status.lag().toMillis())));
    if (status.copyingRangeCount() > 0) {
      lines.add(status.copyingRangeCount() + " ranges are being copied");
    }
    status.lossWindowStart().ifPresent(time -> lines.add(describeLossWindow(time)));
    status.problem().ifPresent(problem -> lines.add("problem: " + problem));
    options.output.printResult(String.join("\n", lines), createJson(status));
    return status.watermark().isPresent()
            && status.copyingRangeCount() == 0
            && status.problem().isEmpty()
        ? 0
        : 1;
  }

  @Command(
      name = "switchover",
      description =
          "Makes this cluster's standby the primary, and the primary its standby. No write is lost.")
  void switchOver(@Parameters(paramLabel = "TABLE") String table, @Mixin AdminOptions options) {
    promoteStandby(table, /* isForced= */ false, options);
  }

  @Command(
      name = "promote",
      description =
          "Makes this cluster's standby the primary. Without --force, this is a switchover.")
  void promoteStandby(
      @Parameters(paramLabel = "TABLE") String table,
      @Option(
              names = "--force",
              description = "Does not wait for the primary, whose latest writes may be lost.")
          boolean isForced,
      @Mixin AdminOptions options) {
    ReplicationStatus status =
        options.runChange(
            admin -> {
              checkPromotable(admin, table, isForced);
              return isForced ? admin.promoteStandby(table) : admin.switchOverToStandby(table);
            });
    options.output.printResult(
        "table %s is the primary in generation %d\n%s"
            .formatted(
                table,
                status.generation(),
                status
                    .lossWindowStart()
                    .map(ReplicationCommands::describeLossWindow)
                    .orElse("no write was lost")),
        createJson(status));
  }

  @Command(
      name = "verify",
      description =
          "Compares this cluster's standby with its primary, while writes continue. Exits with 1 if they differ.")
  int verifyReplication(
      @Parameters(paramLabel = "TABLE") String table, @Mixin AdminOptions options) {
    ReplicationVerification result = options.query(admin -> admin.verifyReplication(table));
    List<String> rowKeys = result.differingRowKeys().stream().map(Keys::escapeBytes).toList();
    List<String> lines = new ArrayList<>();
    lines.add(
        "compared %d cells and %d idempotency keys of table %s: %d differ"
            .formatted(
                result.cellCount(), result.idempotencyKeyCount(), table, result.differenceCount()));
    rowKeys.forEach(key -> lines.add("differing row: " + key));
    options.output.printResult(
        String.join("\n", lines),
        Output.createObject(
            "cell_count", result.cellCount(),
            "idempotency_key_count", result.idempotencyKeyCount(),
            "difference_count", result.differenceCount(),
            "differing_row_keys", rowKeys));
    return result.differenceCount() == 0 ? 0 : 1;
  }

  @Command(
      name = "rejoin",
      description =
          "Makes this cluster's fenced former primary a standby. A snapshot keeps its unreplicated writes.")
  void rejoinReplication(
      @Parameters(paramLabel = "TABLE") String table, @Mixin AdminOptions options) {
    String snapshot = options.runChange(admin -> admin.rejoinReplication(table));
    options.output.printResult(
        "snapshot %s has the former primary's data, with its unreplicated writes\ntable %s is a standby; 'rowshard replication status' shows its copy"
            .formatted(snapshot, table),
        Map.of("snapshot", snapshot));
  }

  @Command(
      name = "delete",
      description = "Ends this cluster's side of a replication. The table keeps its data.")
  void deleteReplication(
      @Parameters(paramLabel = "TABLE") String table,
      @Option(
              names = "--force",
              description = "Proceeds although both clusters could then take writes.")
          boolean isForced,
      @Mixin AdminOptions options) {
    options.apply(
        admin -> admin.deleteReplication(table, isForced),
        "table " + table + " has no replication");
  }

  /** Success in the wrong cluster would invite its shutdown. A forced promotion may be repeated. */
  private static void checkPromotable(Admin admin, String table, boolean isForced) {
    ReplicationStatus status;
    try {
      status = admin.getReplicationStatus(table).orElse(null);
    } catch (RowshardException e) {
      if (e.getCode() == ErrorCode.PERMISSION_DENIED) {
        return; // The promotion will be refused too, and the audit log must name it.
      }
      throw e;
    }
    if (status != null
        && status.role() == ReplicationStatus.Role.PRIMARY
        && !(isForced && status.lossWindowStart().isPresent())) {
      throw new RowshardException(
          ErrorCode.INVALID_ARGUMENT,
          "table=%s is already the primary in this cluster; to promote the other, pass --bootstrap-servers %s"
              .formatted(table, String.join(",", status.peerAddresses())));
    }
  }

  private static String describeLossWindow(Instant start) {
    return "loss window: writes that the former primary saved from %s on may be lost, so replay from before then"
        .formatted(start);
  }

  private static String formatRole(ReplicationStatus status) {
    return status.role().name().toLowerCase(Locale.ROOT);
  }

  private static Map<String, @Nullable Object> createJson(ReplicationStatus status) {
    return Output.createObject(
        "role", formatRole(status),
        "generation", status.generation(),
        "peer_addresses", status.peerAddresses(),
        "watermark_millis", status.watermark().map(Instant::toEpochMilli).orElse(null),
        "lag_millis", status.watermark().isPresent() ? status.lag().toMillis() : null,
        "copying_range_count", status.copyingRangeCount(),
        "loss_window_start_millis",
            status.lossWindowStart().map(Instant::toEpochMilli).orElse(null),
        "problem", status.problem().orElse(null));
  }
}
