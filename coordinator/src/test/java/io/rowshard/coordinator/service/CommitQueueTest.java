package io.rowshard.coordinator.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.rowshard.protocol.proto.CommitRequest;
import io.rowshard.protocol.proto.RangeUpdate;
import io.rowshard.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A backlog of commits, each of which takes 1 ms of a saturated loop. */
final class CommitQueueTest {
  private final Queue<Runnable> loopTasks = new ArrayDeque<>();
  private final Set<Integer> openingLogIds = new HashSet<>();
  private final List<Integer> handledLogIds = new ArrayList<>();
  private long nowNanos;
  private final EventLoop loop =
      Reflection.newProxy(
          EventLoop.class,
          (proxy, method, arguments) ->
              switch (method.getName()) {
                case "execute" -> loopTasks.add((Runnable) arguments[0]);
                case "getMonotonicNanos" -> nowNanos;
                default -> throw new UnsupportedOperationException(method.getName());
              });
  private final CommitQueue queue =
      new CommitQueue(
          loop,
          () -> false,
          openingLogIds::contains,
          (request, responder) -> {
            nowNanos += MILLISECONDS.toNanos(1);
            handledLogIds.add(request.getLogId());
          });

  private void addCommit(int logId, RangeUpdate.Kind kind) {
    queue.addCommit(
        CommitRequest.newBuilder()
            .setLogId(logId)
            .addRanges(RangeUpdate.newBuilder().setKind(kind))
            .build(),
        /* responder= */ null);
  }

  private void runIteration(long otherWorkMillis) {
    nowNanos += MILLISECONDS.toNanos(otherWorkMillis);
    loopTasks.remove().run();
  }

  @Test
  void commitsGetAThirdOfASaturatedLoop() {
    IntStream.range(0, 300).forEach(logId -> addCommit(logId, RangeUpdate.Kind.SERVE));

    runIteration(40);

    assertThat(handledLogIds).hasSize(20);
  }

  @Test
  void commitsOfNewOwnersAndReleasesAlternateWithTheOldest() {
    IntStream.range(0, 300).forEach(logId -> addCommit(logId, RangeUpdate.Kind.SERVE));
    addCommit(300, RangeUpdate.Kind.RELEASE);
    openingLogIds.addAll(List.of(100, 200)); // After their routine commits were queued.

    runIteration(40);

    assertThat(handledLogIds).startsWith(100, 0, 200, 1, 300, 2, 3, 4);
  }
}
