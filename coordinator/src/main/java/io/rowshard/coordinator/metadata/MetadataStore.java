package io.rowshard.coordinator.metadata;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.proto.ElectionStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's handle on the replicated key-value store that holds all metadata. Methods are
 * called, and futures complete, on the coordinator's event loop.
 */
public interface MetadataStore {
  /** The limit on one value. A batch may have any size. */
  int MAX_VALUE_BYTES = 480 << 10;

  /**
   * Sets a key, or deletes it if {@code value} is null. Deleting an absent key has no effect.
   *
   * @param key lowercase letters, digits and hyphens
   */
  record Write(String key, @Nullable ByteString value) {}

  /**
   * The store's content at the start of a term. No batch of an earlier term commits after it.
   *
   * @param version the version of the last committed batch, or 0
   * @param entries every key and value, in no particular order
   */
  record Activation(Term term, long version, Map<String, ByteString> entries) {}

  /** The exclusive right to write, until any coordinator acquires another term. */
  interface Term {
    /**
     * Applies {@code writes}, whose keys are distinct, atomically and only if this term is the
     * latest. At most one call is outstanding.
     *
     * @return the batch's version, which exceeds every earlier one. After an {@link
     *     java.io.IOException} the outcome is unknown, and the caller must close this term.
     */
    CompletableFuture<Long> commit(List<Write> writes);

    /** Returns a future that completes if the store learns that this term has ended. */
    CompletableFuture<Void> getEndFuture();

    /** Returns the indexes of the coordinators that are known not to replicate this term. */
    default List<Integer> listMissingMembers() {
      return List.of();
    }

    /** Returns the missing members, and those that have synced no batch after {@code version}. */
    default List<Integer> listLaggingMembers(long version) {
      return listMissingMembers();
    }

    /** Returns the highest cluster version that a coordinator has last announced, or 0 if none. */
    default int getMaxClusterVersion(int index) {
      return ClusterVersion.LATEST.getNumber();
    }

    /** Ends this term, so that any coordinator may acquire the next one. Idempotent. */
    void close();
  }

  /** Learns of the events that concern {@link #readLocalEntries}. */
  interface ReplicaListener {
    /** A hint, on which only the duration of a failover depends. */
    void onElectionStart();

    /** The entries read so far may be damaged, or from a history that the store has abandoned. */
    void onReplicaDiscarded();
  }

  default void setReplicaListener(ReplicaListener listener) {}

  /**
   * Returns the entries of this coordinator's replica, each of which may be from another version.
   * Thread-safe.
   */
  Map<String, ByteString> readLocalEntries();

  /**
   * Reports that a server has acted on {@code version}. If a restored disk has removed that version
   * from the store, the current term's end future completes before this returns, and so does that
   * of each later term that lacks it. A store that cannot lose a batch ignores this.
   */
  default void reportServerVersion(String clusterId, long version) {}

  /**
   * Describes the running election, if any. It no longer waits for {@code lostServers}, which are
   * client addresses.
   */
  default ElectionStatus updateElection(List<String> lostServers) {
    return ElectionStatus.getDefaultInstance();
  }

  /**
   * Waits until this coordinator is elected, then starts a term. After an {@link
   * java.io.IOException} the caller tries again.
   */
  CompletableFuture<Activation> acquireTerm();
}
