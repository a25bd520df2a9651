package io.rowshard.coordinator.zookeeper;

/**
 * What servers have reported about the metadata versions that they acted on. A version is the zxid
 * of a committed batch.
 *
 * @param highestVersion no candidate below this version may be elected
 * @param sufficient whether enough servers answered to conclude that no higher version is in use
 */
record VersionEvidence(long highestVersion, boolean sufficient) {
  /** Rejects every candidate, before the servers have been asked. */
  static final VersionEvidence PENDING = new VersionEvidence(Long.MAX_VALUE, false);
}
