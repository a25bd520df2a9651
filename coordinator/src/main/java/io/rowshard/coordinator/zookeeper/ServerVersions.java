package io.rowshard.coordinator.zookeeper;

import java.util.Map;

/**
 * What servers have reported about the metadata versions that they acted on. A version is the zxid
 * of a committed batch.
 *
 * @param versions the highest version of each queried server, by peer address. It is 0 if the
 *     server has not answered, or has an empty disk and so knows nothing.
 */
record ServerVersions(Map<String, Long> versions) {
  long getHighestVersion() {
    return versions.values().stream().mapToLong(Long::longValue).max().orElse(0);
  }

  boolean wasQueried(String server) {
    return versions.containsKey(server);
  }

  boolean hasVersion(String server) {
    return versions.getOrDefault(server, 0L) > 0;
  }
}
