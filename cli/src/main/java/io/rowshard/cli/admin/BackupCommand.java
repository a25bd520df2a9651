package io.rowshard.cli.admin;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import io.rowshard.backup.BackupDeletion;
import io.rowshard.backup.BackupJob;
import io.rowshard.backup.BackupListing;
import io.rowshard.backup.BackupSummary;
import io.rowshard.backup.ClusterCalls;
import io.rowshard.backup.LocationAccess;
import io.rowshard.backup.ProgressListener;
import io.rowshard.backup.RestoreJob;
import io.rowshard.backup.RunParts;
import io.rowshard.backup.TransferJob;
import io.rowshard.backup.VerifyJob;
import io.rowshard.cli.data.ClientOptions;
import io.rowshard.cli.data.Output;
import io.rowshard.cli.data.TimeoutOption;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.SchemaMigration;
import io.rowshard.protocol.proto.BackupLocation;
import io.rowshard.protocol.proto.BackupManifest;
import io.rowshard.runtime.NettyRuntime;
import io.rowshard.runtime.TlsCredentials;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rowshard backup}. */
@Command(
    name = "backup",
    description = "Copies snapshots out of a cluster, and restores their tables.",
    synopsisSubcommandLabel = "COMMAND")
public final class BackupCommand {
  /** How long a job retries without progress. */
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(2);

  private static final String TRANSFERS_DESCRIPTION =
      "From 1 to 8. More are faster, and delay writes more. Default: ${DEFAULT-VALUE}.";

  @Command(
      name = "create",
      description = "Copies the files of a snapshot that LOCATION lacks. Run it again to resume.")
  void createBackup(
      @Mixin BackupArguments backup,
      @Option(
              names = "--transfers-per-server",
              paramLabel = "N",
              defaultValue = "4",
              description = TRANSFERS_DESCRIPTION)
          int transferCount,
      @Mixin ClientOptions options,
      @Mixin Output output)
      throws IOException {
    BackupLocation location = backup.parseLocation();
    printTransfer(
        output,
        "backed up",
        runTransfer(
            transferCount,
            options,
            output,
            cluster -> new BackupJob(cluster, location, backup.snapshot, RunParts.MAX_PART_BYTES)));
  }

  @Command(
      name = "restore",
      description =
          "Creates the tables of a backup, also in another cluster. Run it again to resume.")
  void restoreBackup(
      @Mixin BackupArguments backup,
      @Option(
              names = "--table",
              paramLabel = "TABLE",
              description = "Restores only this table. Repeatable.")
          @Nullable List<String> tables,
      @Option(
              names = "--suffix",
              paramLabel = "TEXT",
              defaultValue = "",
              description = "Appends this to each table's name.")
          String suffix,
      @Option(
              names = "--allow-future-snapshot",
              description = "Restores a snapshot whose time is ahead of the cluster's.")
          boolean allowsFutureSnapshot,
      @Option(
              names = "--transfers-per-server",
              paramLabel = "N",
              defaultValue = "1",
              description = TRANSFERS_DESCRIPTION)
          int transferCount,
      @Mixin ClientOptions options,
      @Mixin Output output)
      throws IOException {
    BackupLocation location = backup.parseLocation();
    BackupManifest manifest =
        RestoreJob.selectTables(
            readManifest(backup, options.getTimeout(DEFAULT_TIMEOUT)),
            tables == null ? List.of() : tables,
            suffix);
    BackupSummary summary =
        runTransfer(
            transferCount,
            options,
            output,
            cluster ->
                new RestoreJob(cluster, location, manifest)
                    .setAllowsFutureSnapshot(allowsFutureSnapshot));
    try (RowshardClient client = options.connect()) {
      new SchemaMigration(client).migrateRestoredTables(summary.tables());
    }
    printTransfer(output, "restored", summary);
  }

  @Command(
      name = "verify",
      description = "Reads every file of a backup and names the damaged ones. Needs no cluster.")
  void verifyBackup(
      @Mixin BackupArguments backup, @Mixin TimeoutOption timeoutOption, @Mixin Output output)
      throws IOException {
    Duration timeout = timeoutOption.getTimeout(DEFAULT_TIMEOUT);
    BackupLocation location = backup.parseLocation();
    BackupManifest manifest = readManifest(backup, timeout);
    PrintWriter errors = output.getErrorWriter();
    BackupSummary summary =
        runJob(
            runtime ->
                new VerifyJob(
                        runtime.getEventLoop(),
                        createAccess(runtime, location, timeout),
                        manifest,
                        new ProgressPrinter(errors),
                        errors::println)
                    .start());
    output.printResult(
        String.format(
            Locale.ROOT,
            "verified %s: %,d bytes, as of %s",
            String.join(", ", summary.tables()),
            summary.totalBytes(),
            summary.snapshotTime()),
        describeSummary(summary));
  }

  @Command(name = "list", description = "Lists the backups at LOCATION. Needs no cluster.")
  void listBackups(
      @Parameters(paramLabel = "LOCATION", description = LocationOptions.LOCATION_DESCRIPTION)
          String location,
      @Mixin LocationOptions locationOptions,
      @Mixin TimeoutOption timeoutOption,
      @Mixin Output output)
      throws IOException {
    List<List<Object>> rows = new ArrayList<>();
    List<Object> json = new ArrayList<>();
    for (BackupListing backup :
        runRead(
            locationOptions.parseLocation(location),
            timeoutOption.getTimeout(DEFAULT_TIMEOUT),
            BackupListing::listBackups)) {
      String state = backup.state().name().toLowerCase(Locale.ROOT);
      Map<String, @Nullable Object> object =
          Output.createObject("name", backup.snapshotName(), "state", state);
      BackupSummary summary = backup.summary();
      if (summary == null) {
        rows.add(List.of(backup.snapshotName(), "-", state, "-", "-"));
      } else {
        object.putAll(describeSummary(summary));
        rows.add(
            List.of(
                backup.snapshotName(),
                summary.snapshotTime().truncatedTo(ChronoUnit.SECONDS),
                state,
                Output.formatBytes(summary.totalBytes()),
                String.join(" ", summary.tables())));
      }
      json.add(object);
    }
    output.printTable(List.of("SNAPSHOT", "TIME", "STATE", "SIZE", "TABLES"), rows, json);
  }

  @Command(
      name = "delete",
      description =
          "Deletes a backup, and the files that no other backup needs. Needs no cluster. Run it again to resume.")
  void deleteBackup(
      @Mixin BackupArguments backup,
      @Option(
              names = "--other-deletes-are-stopped",
              description =
                  "Confirms that no other `backup delete`, and no `backup create` of release 0.2.0, is running at LOCATION, and releases the files that interrupted ones have claimed.")
          boolean areOtherDeletionsStopped,
      @Mixin TimeoutOption timeoutOption,
      @Mixin Output output)
      throws IOException {
    BackupDeletion.Summary summary =
        runTask(
            backup.parseLocation(),
            timeoutOption.getTimeout(DEFAULT_TIMEOUT),
            repository ->
                BackupDeletion.deleteBackup(repository, backup.snapshot, areOtherDeletionsStopped));
    output.printResult(
        String.format(
            Locale.ROOT,
            "deleted backup %s: freed %,d bytes in %,d files",
            backup.snapshot,
            summary.byteCount(),
            summary.fileCount()),
        Output.createObject(
            "deleted_bytes",
            summary.byteCount(),
            "deleted_file_count",
            summary.fileCount(),
            "other_delete_count",
            summary.otherDeletionCount()));
    if (summary.otherDeletionCount() > 0) {
      output
          .getErrorWriter()
          .println(
              "warning: another `backup delete` is running or was interrupted; repeat the interrupted one, or pass --other-deletes-are-stopped to the next");
    }
  }

  private static BackupManifest readManifest(BackupArguments backup, Duration timeout)
      throws IOException {
    return runRead(
        backup.parseLocation(), timeout, repository -> repository.readManifest(backup.snapshot));
  }

  private static <T> T runTask(
      BackupLocation location, Duration timeout, LocationAccess.Task<T> task) throws IOException {
    return runJob(runtime -> createAccess(runtime, location, timeout).runTask(task));
  }

  private static <T> T runRead(
      BackupLocation location, Duration timeout, LocationAccess.Task<T> task) throws IOException {
    return runJob(runtime -> createAccess(runtime, location, timeout).runRead(task));
  }

  private static LocationAccess createAccess(
      NettyRuntime runtime, BackupLocation location, Duration timeout) {
    return new LocationAccess(runtime.getEventLoop(), location, NANOSECONDS.convert(timeout));
  }

  private static Map<String, @Nullable Object> describeSummary(BackupSummary summary) {
    return Output.createObject(
        "tables",
        summary.tables(),
        "time",
        summary.snapshotTime().toString(),
        "total_bytes",
        summary.totalBytes());
  }

  private static BackupSummary runTransfer(
      int transferCount,
      ClientOptions options,
      Output output,
      Function<ClusterCalls, TransferJob> factory)
      throws IOException {
    try (RowshardClient client = options.connect()) {
      client.admin().getClusterStatus(); // Reports an unreachable cluster within the short timeout.
    }
    TlsCredentials credentials = options.loadCredentials();
    return runJob(
        runtime ->
            factory
                .apply(
                    new ClusterCalls(
                        runtime.getEventLoop(),
                        runtime.createNetwork(credentials),
                        options.listBootstrapServers()))
                .start(
                    transferCount,
                    options.getTimeout(DEFAULT_TIMEOUT),
                    new ProgressPrinter(output.getErrorWriter())));
  }

  private static <T> T runJob(Function<NettyRuntime, CompletableFuture<T>> starter)
      throws IOException {
    try (NettyRuntime runtime = NettyRuntime.create("backup", NettyRuntime::halt)) {
      return runtime.call(() -> starter.apply(runtime)).join();
    } catch (CompletionException e) {
      Throwables.throwIfInstanceOf(requireNonNull(e.getCause()), IOException.class);
      throw e;
    }
  }

  static String formatTransfer(String verb, BackupSummary summary) {
    return String.format(
        Locale.ROOT,
        summary.copiedBytes() <= summary.totalBytes()
            ? "%s %s: copied %,d of %,d bytes, as of %s"
            : "%s %s: copied %,d bytes, including repeated files, for a total of %,d, as of %s",
        verb,
        String.join(", ", summary.tables()),
        summary.copiedBytes(),
        summary.totalBytes(),
        summary.snapshotTime());
  }

  private static void printTransfer(Output output, String verb, BackupSummary summary) {
    Map<String, @Nullable Object> json = describeSummary(summary);
    json.put("copied_bytes", summary.copiedBytes());
    output.printResult(formatTransfer(verb, summary), json);
  }

  /** Prints the progress and the current rate every few seconds. */
  private static final class ProgressPrinter implements ProgressListener {
    private static final long INTERVAL_NANOS = SECONDS.toNanos(2);

    private final PrintWriter writer;
    private long reportNanos;
    private long reportedBytes = -1;

    ProgressPrinter(PrintWriter writer) {
      this.writer = writer;
    }

    @Override
    public void onProgress(long completedBytes, long totalBytes) {
      long nowNanos = System.nanoTime();
      if (reportedBytes >= 0) {
        if (nowNanos - reportNanos < INTERVAL_NANOS) {
          return;
        }
        writer.printf(
            Locale.ROOT,
            "%,.0f of %,.0f MB (%,.0f MB/s)%n",
            completedBytes / 1e6,
            totalBytes / 1e6,
            Math.max(0, completedBytes - reportedBytes) * 1e3 / (nowNanos - reportNanos));
      }
      reportNanos = nowNanos;
      reportedBytes = completedBytes;
    }
  }
}
