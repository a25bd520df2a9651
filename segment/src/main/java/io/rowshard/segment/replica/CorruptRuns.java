package io.rowshard.segment.replica;

import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.format.ReplicaName;
import io.rowshard.segment.format.ReplicaName.Kind;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;

/**
 * The run replicas that have a {@link Kind#CORRUPT} marker, or whose marker is being created. A
 * read can fail for a transient cause, so each is read again, and is intact once all its blocks are
 * valid.
 */
final class CorruptRuns {
  private static final class Verification {
    /** The blocks before this offset are valid, so a lasting defect costs one read in each pass. */
    long offset;

    /** Another read has failed since the first block was verified, possibly before the offset. */
    boolean isOutdated;
  }

  private final EventLoop loop;
  private final LocalDisk disk;
  private final DamagedReplicas damage;
  private final Scrubber.Store store;
  private final Map<ReplicaName, Verification> verifications = new LinkedHashMap<>();

  /** The rest of the current pass. Its head is being verified. */
  private final Queue<ReplicaName> pendingNames = new ArrayDeque<>();

  CorruptRuns(EventLoop loop, LocalDisk disk, DamagedReplicas damage, Scrubber.Store store) {
    this.loop = loop;
    this.disk = disk;
    this.damage = damage;
    this.store = store;
  }

  /** Records a failed read of {@code name}. */
  void markRun(ReplicaName name, Throwable cause) {
    Verification verification = verifications.get(name);
    if (verification == null) {
      addRun(name, cause);
      disk.createMarker(name.withKind(Kind.CORRUPT), () -> verifications.containsKey(name));
    } else {
      verification.isOutdated = true;
    }
  }

  /** Adds a run without creating its marker. */
  void addRun(ReplicaName name, Throwable cause) {
    verifications.put(name, new Verification());
    damage.markCorrupt(name, cause);
    damage.setConfirmed(name.fileId(), false);
  }

  /** Removes a run and its marker, if it has one. */
  void removeRun(ReplicaName name) {
    if (verifications.remove(name) != null) {
      disk.deleteFile(name.withKind(Kind.CORRUPT));
    }
  }

  /** Discards the failures of earlier passes, whose cause may have ended. */
  void clearConfirmations() {
    verifications.keySet().forEach(name -> damage.setConfirmed(name.fileId(), false));
  }

  /** Continues each run's verification up to its next failure, unless a pass is running. */
  void startPass() {
    if (pendingNames.isEmpty() && pendingNames.addAll(verifications.keySet())) {
      loop.execute(this::verifyNextPart);
    }
  }

  private void verifyNextPart() {
    ReplicaName name = pendingNames.element();
    Verification verification = verifications.get(name);
    if (verification == null) {
      advancePass();
      return;
    }
    loop.observe(
        store.verifyPart(name, verification.offset),
        byteCount -> {
          if (verifications.containsKey(name)) {
            recordValidPart(name, verification, byteCount);
          }
          loop.execute(this::verifyNextPart);
        },
        failure -> {
          if (verifications.containsKey(name)) {
            damage.setConfirmed(name.fileId(), RpcException.getCode(failure) == Code.CORRUPT);
          }
          advancePass();
        });
  }

  private void recordValidPart(ReplicaName name, Verification verification, long byteCount) {
    if (byteCount > 0) {
      verification.offset += byteCount;
      damage.setConfirmed(name.fileId(), false);
    } else if (verification.isOutdated) {
      verifications.put(name, new Verification());
    } else {
      removeRun(name);
      damage.markIntact(name);
    }
  }

  private void advancePass() {
    pendingNames.remove();
    if (!pendingNames.isEmpty()) {
      loop.execute(this::verifyNextPart);
    }
  }
}
