package io.rowshard.coordinator.metadata;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import io.rowshard.coordinator.Coordinator;
import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.CoordinatorMetrics;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import io.rowshard.protocol.proto.ReplicaId;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Commits the changes to {@link Metadata} in batches, one at a time, and holds each response until
 * every change that preceded it has committed.
 */
public final class GroupCommitter {
  private static final long COMMIT_TIMEOUT_NANOS = SECONDS.toNanos(30);
  private static final int MAX_GARBAGE_HINT_COUNT = 16_384;

  /** The term's other components. */
  public interface Listener {
    /** Runs just before a batch is cut. Responses held during the call wait for that batch. */
    void onBatchStart();

    /** Reports that the store's state is unknown, so the term must end. */
    void onFailure(String reason);
  }

  private record HeldResponse(@Nullable Responder<?> responder, LongConsumer sender) {}

  private final EventLoop loop;
  private final CoordinatorConfig config;
  private final MetadataStore.Term term;
  private final Metadata metadata;
  private final CoordinatorMetrics metrics;
  private final Listener listener;
  private List<HeldResponse> nextResponses = new ArrayList<>();
  private @Nullable List<HeldResponse> committingResponses;
  private long committedVersion;
  private long lastBatchNanos;
  private EventLoop.@Nullable Timer routineTimer;
  private EventLoop.Timer commitTimeout = () -> {};
  private boolean batchQueued;
  private boolean expedited;

  public GroupCommitter(
      EventLoop loop,
      CoordinatorConfig config,
      MetadataStore.Activation activation,
      Metadata metadata,
      CoordinatorMetrics metrics,
      Listener listener) {
    this.loop = loop;
    this.config = config;
    this.term = activation.term();
    this.committedVersion = activation.version();
    this.metadata = metadata;
    this.metrics = metrics;
    this.listener = listener;
  }

  public long getCommittedVersion() {
    return committedVersion;
  }

  /** Sends a response once the current state has committed. The factory receives that version. */
  public <R> void respondAfterCommit(Responder<R> responder, LongFunction<R> responseFactory) {
    holdResponse(
        new HeldResponse(responder, version -> responder.respond(responseFactory.apply(version))));
  }

  /** Sends a failure once the current state, which it may reveal, has committed. */
  public void failAfterCommit(Responder<?> responder, RpcException failure) {
    holdResponse(new HeldResponse(responder, version -> responder.fail(failure)));
  }

  /** Runs {@code action} once the current state has committed, or never if the term ends first. */
  public void runAfterCommit(Runnable action) {
    holdResponse(new HeldResponse(null, version -> action.run()));
  }

  private void holdResponse(HeldResponse response) {
    if (metadata.hasWrites()) {
      nextResponses.add(response);
    } else if (committingResponses != null) {
      committingResponses.add(response);
    } else {
      response.sender().accept(committedVersion);
    }
  }

  /** Exempts the next batch from the interval between routine batches. */
  public void expediteBatch() {
    expedited = true;
  }

  /**
   * Arranges a batch if there are changes; call it at the end of each event. A change of the map or
   * of an assignment starts one at once. Others are spaced out, because a transaction costs much
   * more than a record.
   */
  public void scheduleBatch() {
    if (committingResponses != null || batchQueued) {
      return;
    }
    boolean urgent = expedited || metadata.hasMapChanges() || metadata.hasChangedLogs();
    if (!urgent && !metadata.hasWrites()) {
      return;
    }
    long delayNanos = lastBatchNanos + config.commitIntervalNanos() - loop.getMonotonicNanos();
    if (urgent || delayNanos <= 0) {
      batchQueued = true;
      loop.execute(this::startBatch);
    } else if (routineTimer == null) {
      routineTimer =
          loop.schedule(
              delayNanos,
              () -> {
                routineTimer = null;
                scheduleBatch();
              });
    }
  }

  private void startBatch() {
    listener.onBatchStart();
    batchQueued = false;
    expedited = false;
    if (!metadata.hasWrites()) {
      return;
    }
    List<Write> writes = metadata.takeWrites();
    List<ReplicaId> garbage = metadata.getFiles().takeUnreferencedReplicas();
    List<HeldResponse> responses = nextResponses;
    nextResponses = new ArrayList<>();
    committingResponses = responses;
    lastBatchNanos = loop.getMonotonicNanos();
    commitTimeout =
        loop.schedule(COMMIT_TIMEOUT_NANOS, () -> listener.onFailure("a commit timed out"));
    loop.observe(
        term.commit(writes),
        version -> {
          commitTimeout.cancel();
          metrics.recordCommit(writes.size(), loop.getMonotonicNanos() - lastBatchNanos);
          committedVersion = version;
          committingResponses = null;
          responses.forEach(response -> response.sender().accept(version));
          garbage.forEach(this::queueGarbageHint);
          scheduleBatch();
        },
        failure -> listener.onFailure("a commit failed: " + failure.getMessage()));
  }

  private void queueGarbageHint(ReplicaId replica) {
    Server server = metadata.getServer(replica.getServerId());
    if (server != null && server.garbageFileIds.size() < MAX_GARBAGE_HINT_COUNT) {
      server.garbageFileIds.add(replica.getFileId());
    }
  }

  /** Fails every held response. The changes behind them may or may not have committed. */
  public void close() {
    commitTimeout.cancel();
    for (HeldResponse response :
        Iterables.concat(
            Objects.requireNonNullElse(committingResponses, List.<HeldResponse>of()),
            nextResponses)) {
      if (response.responder() != null) {
        Coordinator.failAsStandby(response.responder());
      }
    }
  }
}
