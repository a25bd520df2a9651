package io.rowshard.coordinator.zookeeper;

/**
 * A database holds a state that was never committed. This is unchecked because ZooKeeper ends the
 * process on an {@code IOException} from a snapshot, but only the synchronization on other ones.
 */
final class DamagedMetadataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  DamagedMetadataException(String message) {
    super(message);
  }
}
