package io.rowshard.segment;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.proto.FileInfo;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Immutable files of opaque bytes with three replicas or nine shards. Confined to the event loop,
 * where every future completes in bounded time. Failures are {@link java.io.IOException}s.
 */
public interface RunFiles {
  /** Writes one new file. After a failure, close it and start another, which avoids the cause. */
  interface Writer {
    /**
     * Appends a chunk of any size, preferably about 1 MiB, and releases it. The future completes
     * when the writer has capacity for another chunk.
     */
    CompletableFuture<Void> append(ByteBuf chunk);

    /** Appends the last chunk, and completes when the file is durable on all its holders. */
    CompletableFuture<FileInfo> finish(ByteBuf lastChunk);

    /**
     * Ends the file's protection from garbage collection. Call it once the file is in the manifest
     * that the range's store reports, or is abandoned.
     */
    void close();
  }

  /** Replaces some shards of a coded file. */
  interface ShardRepair {
    /** Returns a new file with the same content, which shares the other shards. */
    CompletableFuture<FileInfo> start();

    /** As {@link Writer#close}. It makes an unfinished repair fail. */
    void close();
  }

  /** How urgent a read is. */
  enum Priority {
    /** A client waits for it, so a late replica is abandoned quickly. */
    FOREGROUND,
    BACKGROUND,
    /** As {@link #BACKGROUND}, but it does not share a holder's queue with merges. */
    REPAIR
  }

  /** The purpose of a new file, which decides its share of each holder's I/O. */
  enum WriteClass {
    /** The flush of replayed records, which requests wait for. */
    RECOVERY,
    FLUSH,
    MERGE,
    /**
     * A merge whose output is rarely read. It is stored as shards if {@link #canCode} would hold.
     */
    CODED,
    /**
     * The copy of a file that {@link #isDamaged}. A large one is stored as shards if it can be,
     * because a lost server's replicas would otherwise be rewritten on its few copysets.
     */
    REPAIR,
    /** A merge that frees space in a full cluster, and may therefore use the disks' reserve. */
    RECLAMATION;

    /** Returns whether the file holds a memtable. Only such a file fails for a late replica. */
    public boolean isFlush() {
      return this == RECOVERY || this == FLUSH;
    }
  }

  Writer createWriter(WriteClass writeClass);

  /**
   * Reads verified bytes from any intact replica, or from enough shards. The caller releases the
   * buffer. It may read the buffer from any thread.
   */
  CompletableFuture<ByteBuf> read(FileInfo file, long offset, int length, Priority priority);

  /**
   * Returns whether {@code file} should be replaced by a new file: a replica or shard is missing or
   * corrupt, or its server has been down too long or is being decommissioned, or a copy would span
   * more racks. This does no I/O itself, but may start checks that a later call reflects. Call it
   * for each run every few seconds.
   */
  boolean needsRepair(FileInfo file);

  /**
   * Returns a number that changes whenever {@link #needsRepair} must be called again for a file for
   * which it was false. Read it before that call.
   */
  long getHealthVersion();

  /**
   * Returns whether {@code file} lacks an intact replica on a server that keeps it. Any other file
   * that {@link #needsRepair} only spans too few racks, and can wait.
   */
  boolean isDamaged(FileInfo file);

  /**
   * Returns how many more replicas or shards {@code file} can lose and stay readable. It is
   * negative if too few are intact and on live servers.
   */
  int getRedundancy(FileInfo file);

  /**
   * Returns whether the running processes of enough holders have recently confirmed an intact
   * replica or shard of {@code file}. It starts the checks that a later call reflects.
   */
  boolean isConfirmedReadable(FileInfo file);

  /**
   * Returns the repair of a file that {@link #needsRepair}, or null if it must be copied instead:
   * it is replicated, or no server may take its shards.
   */
  @Nullable ShardRepair createShardRepair(FileInfo file);

  /**
   * Returns whether {@code file} is intact, and {@code serverIds} may replace its holders: the new
   * ones are healthy and have space, and the file keeps its machines and racks.
   */
  boolean canMove(FileInfo file, List<Integer> serverIds);

  /** Returns the writer of a replicated file's copy, for which {@link #canMove} holds. */
  Writer createMoveWriter(List<Integer> serverIds);

  /** Returns the move of those shards whose holders differ, for which {@link #canMove} holds. */
  ShardRepair createShardMove(FileInfo file, List<Integer> serverIds);

  /**
   * Returns whether {@code file} is replicated, but large enough for shards, which have holders.
   */
  boolean canCode(FileInfo file);

  /** Returns whether full disks leave too few machines or racks for a new run. */
  boolean isClusterFull();
}
