package io.rowshard.coordinator.replica;

import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.cluster.FileIds;
import io.rowshard.protocol.proto.LossReport;
import io.rowshard.protocol.proto.PendingRepairs;
import io.rowshard.protocol.proto.RegistrationRecord;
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
   * Takes the registration of a process that lacks the data directory of {@code server}. That ends
   * the assertion, unless the directory returns later.
   */
  public void recordEmptyDirectory(Server server, long committedVersion) {
    int lossId = server.registration.getStoppedLossId();
    if (lossId == 0 || server.registration.getRetainsFiles()) {
      return;
    }
    RegistrationRecord.Builder registration = server.registration.toBuilder().clearStoppedLossId();
    if (metadata.getClusterVersion().isEnabled(Feature.REPLACED_DIRECTORIES)) {
      int earlierId = registration.getReplacedLossId();
      registration
          .setReplacedLossId(earlierId != 0 ? earlierId : lossId)
          .setReplacementVersion(committedVersion);
    }
    metadata.putRegistration(server, registration);
  }

  /**
   * Takes the registration of a new process on a data directory of {@code server}. A replacement
   * stores a later version than {@code replacement_version} before it gets the server's mark.
   */
  public void recordOwnDirectory(Server server, long directoryVersion) {
    if (directoryVersion < server.registration.getReplacementVersion()) {
      metadata.putRegistration(
          server,
          server.registration.toBuilder()
              .setStoppedLossId(server.registration.getReplacedLossId())
              .clearRetainsFiles()
              .clearReplacedLossId()
              .clearReplacementVersion());
    }
    recordContact(server);
  }

  /**
   * Takes a call from {@code server} that shows its data directory. A process that has restarted
   * cannot tell when its predecessor stopped, so it counts too.
   */
  public void recordContact(Server server) {
    int lossId = server.registration.getStoppedLossId();
    if (lossId == 0 || server.registration.getRetainsFiles()) {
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
