package io.rowshard.coordinator.replica;

import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.protocol.cluster.FileIds;
import io.rowshard.protocol.proto.LossReport;
import io.rowshard.protocol.proto.PendingRepairs;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks an operator's assertion that the processes of a silent majority are stopped. One that
 * returns casts doubt on it: it may have acknowledged writes until now, and only the files of such
 * servers hold those.
 */
public final class StoppedServers {
  private static final Logger LOG = LoggerFactory.getLogger(StoppedServers.class);

  private final Metadata metadata;
  private boolean mayHaveOpenWindows = true;

  StoppedServers(Metadata metadata) {
    this.metadata = metadata;
  }

  /** Records the assertion for each server that is declared lost. Its report must follow. */
  void recordAssertion() {
    for (Server server : metadata.getServers()) {
      if (server.info.getDeclaredLost()
          && !server.isResponsive()
          && server.registration.getStoppedLossId() == 0) {
        metadata.putRegistration(
            server,
            server.registration.toBuilder()
                .setStoppedLossId(metadata.getLossHistory().getNextId()));
      }
    }
  }

  /**
   * Takes a call from {@code server}. A process that has restarted cannot tell when its predecessor
   * stopped, so only one that lacks the server's data directory ends the assertion.
   */
  public void recordContact(Server server, boolean hasDirectory) {
    int lossId = server.registration.getStoppedLossId();
    if (lossId == 0 || server.registration.getRetainsFiles()) {
      return;
    }
    if (!hasDirectory) {
      metadata.putRegistration(server, server.registration.toBuilder().clearStoppedLossId());
      return;
    }
    LOG.error(
        "Server {} was declared as stopped, but may have kept running; it keeps its files until 'rowshard finish-repair'",
        server);
    metadata.putRegistration(server, server.registration.toBuilder().setRetainsFiles(true));
    metadata.getLossHistory().updateReports(lossId, report -> extendReport(report, server));
    mayHaveOpenWindows = true;
  }

  private static LossReport extendReport(LossReport report, Server server) {
    if (report.getRangeCount() == report.getRangesCount()
        && report.getRangesList().stream().noneMatch(LossReport.AffectedRange::getLogAffected)) {
      return report;
    }
    return setWindowEnds(
        report.toBuilder().addReturnedServers(server.toString()), /* endMillis= */ 0);
  }

  /** Ends the extended windows once the time is known, which may take the returned majority. */
  void endExtendedWindows(long nowMillis) {
    if (mayHaveOpenWindows && nowMillis != 0) {
      mayHaveOpenWindows = false;
      metadata
          .getLossHistory()
          .updateReports(
              /* firstId= */ 1,
              report ->
                  report.getReturnedServersCount() > 0 && report.getWindow().getEndMillis() == 0
                      ? setWindowEnds(report.toBuilder(), nowMillis)
                      : report);
    }
  }

  private static LossReport setWindowEnds(LossReport.Builder extended, long endMillis) {
    extended.getWindowBuilder().setEndMillis(endMillis);
    extended.getRangesBuilderList().stream()
        .filter(range -> range.getLogAffected() && range.hasWindow())
        .forEach(range -> range.getWindowBuilder().setEndMillis(endMillis));
    return extended.build();
  }

  /**
   * Returns whether {@code holder} must keep a file although it is garbage. The files of an open
   * log hold no lost write, and would fill the disk.
   */
  public boolean isRetained(Server holder, long fileId) {
    return holder.registration.getStoppedLossId() != 0
        && metadata.getOpenLog(FileIds.getLogId(fileId)) == null;
  }

  List<PendingRepairs.Server> listReturnedServers() {
    return metadata.getServers().stream()
        .filter(server -> server.registration.getRetainsFiles())
        .map(
            server ->
                PendingRepairs.Server.newBuilder()
                    .setAddress(server.info.getClientAddress())
                    .setLossId(server.registration.getStoppedLossId())
                    .build())
        .toList();
  }

  void releaseFiles(PendingRepairs.Server returned) {
    Server server = metadata.getServer(returned.getAddress());
    if (server != null
        && server.registration.getRetainsFiles()
        && server.registration.getStoppedLossId() == returned.getLossId()) {
      LOG.info("An operator has released the files of server {}", server);
      metadata.putRegistration(
          server, server.registration.toBuilder().clearStoppedLossId().clearRetainsFiles());
    }
  }
}
