package io.rowshard.coordinator.zookeeper;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What servers have reported about the metadata versions that they acted on. A version is the zxid
 * of a committed batch.
 *
 * @param versions the highest version of each queried server, by peer address. It is 0 if the
 *     server has not answered, or has an empty disk and so knows nothing.
 * @param lostServers those that an operator has declared lost during this election
 * @param reportedVersions versions from the servers' own requests; see {@link ReportedVersions}
 * @param everyCallerReported whether each server that looks for a coordinator has had time to call
 */
record ServerVersions(
    Map<String, Long> versions,
    Set<String> lostServers,
    List<Long> reportedVersions,
    boolean everyCallerReported) {
  LongStream listMissingVersions(EpochHistory history) {
    return Stream.concat(versions.values().stream(), reportedVersions.stream())
        .mapToLong(Long::longValue)
        .distinct()
        .filter(version -> version > 0 && !history.containsVersion(version));
  }

  boolean wasQueried(String server) {
    return versions.containsKey(server);
  }

  boolean isAwaited(String server) {
    return !hasVersion(server) && !lostServers.contains(server);
  }

  boolean hasVersion(String server) {
    return versions.getOrDefault(server, 0L) > 0;
  }
}
