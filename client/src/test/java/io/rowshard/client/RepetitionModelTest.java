package io.rowshard.client;

import static io.rowshard.client.ClientSimulation.encode;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.FailureOwner;
import io.rowshard.client.internal.write.PendingWrite;
import io.rowshard.protocol.client.WriteOutcome;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Checks random faults, copies, modifications, resolves and overlapping flushes against a
 * sequential model. In it, a write and the unchanged copies of its failures are one event, and each
 * write of any other mutation is a new one. An event adds 1 to each of its columns, exactly once.
 */
final class RepetitionModelTest {
  private static final int STEP_COUNT = 200;

  private record Cell(String rowKey, String column) {}

  private static final class Event {
    final List<Cell> cells;
    final List<CompletableFuture<WriteResult>> writes = new ArrayList<>();

    Event(Mutation mutation) {
      String rowKey = new String(mutation.getRowKey(), UTF_8);
      cells =
          IntStream.range(0, mutation.getColumnCount())
              .mapToObj(index -> new Cell(rowKey, new String(mutation.getColumn(index), UTF_8)))
              .toList();
    }
  }

  private record Write(FailureOwner owner, Event event, CompletableFuture<WriteResult> result) {}

  /** {@code batch} has the owner's writes since its previous flush. */
  private record FlushCall(
      CompletableFuture<Void> result, List<Write> awaited, List<Write> batch) {}

  private record ResolveCall(WriteException failure, CompletableFuture<WriteStatus> result) {}

  private final List<Write> writes = new ArrayList<>();
  private final List<Write> unflushedWrites = new ArrayList<>();
  private final List<FlushCall> pendingFlushes = new ArrayList<>();
  private final List<ResolveCall> resolves = new ArrayList<>();
  private final List<WriteException> failures = new ArrayList<>();

  /** Null for a modified copy. */
  private final IdentityHashMap<Mutation, Event> eventsByCopy = new IdentityHashMap<>();

  private ClientSimulation test;
  private ClientCore client;
  private List<FailureOwner> owners;
  private Random random;
  private int columnCount;
  private boolean hasEarlyFlush;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("repetition.seeds", 60));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void eachEventCountsOnceAndEachFlushCoversExactlyItsWrites(long seed) {
    random = new Random(seed);
    test = new ClientSimulation(seed, 2);
    client = test.connect(test.configure().deliveryTimeout(ofSeconds(2)).bufferBytes(1 << 20));
    owners =
        List.of(
            client.getFailureLog().getThreadOwner(),
            client.getFailureLog().createWriterOwner(this),
            client.getFailureLog().createWriterOwner(this));
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep();
    }

    test.cluster.deniedTables.clear();
    test.cluster.servers.forEach(server -> setFault(server, Fault.NONE));
    advanceTime(10_000);
    repeatUnsavedEvents();
    owners.forEach(this::startFlush);
    advanceTime(1_000);

    assertThat(pendingFlushes).isEmpty();
    checkCounters();
  }

  private void runStep() {
    WriteException failure = chooseRecentFailure();
    switch (random.nextInt(16)) {
      case 0, 1, 2 ->
          write(new Increment("t", encode(choose(List.of("a", "b")))).add(createColumn(), 1));
      case 3, 4, 5, 6 -> {
        if (failure != null) {
          write(failure.getMutation());
        }
      }
      case 7 -> {
        if (failure != null) {
          ((Increment) failure.getMutation()).add(createColumn(), 1);
          eventsByCopy.put(failure.getMutation(), null);
        }
      }
      case 8 -> {
        if (failure != null) {
          resolves.add(new ResolveCall(failure, client.resolve(failure)));
        }
      }
      case 9, 10 -> startFlush(choose(owners));
      case 11 -> setFault(choose(test.cluster.servers), choose(List.of(Fault.values())));
      case 12 -> {
        test.cluster.deniedTables.clear();
        if (random.nextInt(4) == 0) {
          test.cluster.deniedTables.add("t");
          var unused = client.getAdmin().listTables();
        }
      }
      default -> advanceTime(choose(List.of(0, 10, 300, 2_500)));
    }
  }

  private enum Fault {
    NONE,
    DENIAL,
    LOST_REQUESTS,
    LOST_REPLIES
  }

  private static void setFault(FakeServer server, Fault fault) {
    server.refusal = fault == Fault.DENIAL ? WriteOutcome.DENIED : null;
    server.dropsRequests = fault == Fault.LOST_REQUESTS;
    server.replyFilter = answers -> fault == Fault.LOST_REPLIES ? null : answers;
  }

  private void write(Mutation mutation) {
    Event event =
        Objects.requireNonNullElseGet(eventsByCopy.get(mutation), () -> new Event(mutation));
    FailureOwner owner = choose(owners);
    var result =
        client.addWrite(owner, mutation, /* mayExceedCapacity= */ true, PendingWrite.NO_EXPIRY);
    event.writes.add(result);
    writes.add(new Write(owner, event, result));
    unflushedWrites.add(writes.get(writes.size() - 1));
    var unused =
        result.whenComplete(
            (value, thrown) -> {
              if (thrown instanceof WriteException failure && !failures.contains(failure)) {
                failures.add(failure);
                eventsByCopy.put(failure.getMutation(), event);
              }
            });
  }

  private void startFlush(FailureOwner owner) {
    List<Write> batch = unflushedWrites.stream().filter(write -> write.owner == owner).toList();
    unflushedWrites.removeAll(batch);
    List<Write> awaited =
        writes.stream()
            .filter(write -> write.owner == owner || owner.pendingWrites == null)
            .toList();
    CompletableFuture<Void> flush = client.flush(owner);
    var unused = flush.whenComplete((value, thrown) -> hasEarlyFlush |= !areDone(awaited));
    pendingFlushes.add(new FlushCall(flush, awaited, batch));
  }

  /** A flush must end with the last of its writes, and report exactly their failures. */
  private void advanceTime(int millis) {
    test.simulation.runFor(ofMillis(millis));
    List<FlushCall> dueFlushes =
        pendingFlushes.stream().filter(flush -> areDone(flush.awaited)).toList();
    test.simulation.runFor(ofMillis(1));
    for (FlushCall flush : dueFlushes) {
      assertThat(flush.result).as("a flush whose writes are done").isDone();
      FlushException report = (FlushException) getFailure(flush.result);
      assertThat(
              report == null ? List.<Throwable>of() : List.<Throwable>copyOf(report.getFailures()))
          .containsExactlyInAnyOrderElementsOf(
              flush.batch.stream()
                  .map(write -> getFailure(write.result))
                  .filter(Objects::nonNull)
                  .toList());
    }
    pendingFlushes.removeAll(dueFlushes);
    assertThat(hasEarlyFlush).as("a flush before its writes").isFalse();
  }

  /** Resolves every failure, and then repeats each unchanged copy, as the manual describes. */
  private void repeatUnsavedEvents() {
    for (WriteException failure : List.copyOf(failures)) {
      assertThat(test.await(client.resolve(failure))).isNotEqualTo(WriteStatus.UNKNOWN);
    }
    for (ResolveCall resolve : resolves) {
      assertThat(resolve.result.join())
          .isIn(WriteStatus.UNKNOWN, test.await(client.resolve(resolve.failure)));
    }
    for (WriteException failure : List.copyOf(failures)) {
      if (eventsByCopy.get(failure.getMutation()) != null) {
        write(failure.getMutation());
      }
    }
  }

  private void checkCounters() {
    Multiset<Cell> expectedCounts = HashMultiset.create();
    Set<Cell> cells = new LinkedHashSet<>();
    for (Event event : writes.stream().map(Write::event).distinct().toList()) {
      long effectCount = countEffects(event);
      boolean hasSuccess = event.writes.stream().anyMatch(write -> getFailure(write) == null);
      assertThat(effectCount)
          .as("effects of the event of %s", event.cells)
          .isBetween(hasSuccess || eventsByCopy.containsValue(event) ? 1L : 0L, 1L);
      cells.addAll(event.cells);
      if (effectCount == 1) {
        expectedCounts.addAll(event.cells);
      }
    }
    for (Cell cell : cells) {
      byte[] value = test.cluster.getCell("t", cell.rowKey, cell.column);
      assertThat(value == null ? 0 : Longs.fromByteArray(value))
          .as("%s", cell)
          .isEqualTo(expectedCounts.count(cell));
    }
  }

  /** Counts the outcomes that claim an effect. Duplicates share the failure of their repetition. */
  private long countEffects(Event event) {
    return event.writes.stream()
            .filter(write -> getFailure(write) == null && !write.join().isDuplicate())
            .count()
        + event.writes.stream()
            .map(write -> (WriteException) getFailure(write))
            .filter(Objects::nonNull)
            .distinct()
            .filter(failure -> test.await(client.resolve(failure)) == WriteStatus.SAVED)
            .count();
  }

  private static boolean areDone(List<Write> writes) {
    return writes.stream().allMatch(write -> write.result.isDone());
  }

  private static Throwable getFailure(CompletableFuture<?> future) {
    assertThat(future).isDone();
    return future.handle((value, failure) -> failure).join();
  }

  private WriteException chooseRecentFailure() {
    return failures.isEmpty()
        ? null
        : choose(failures.subList(Math.max(0, failures.size() - 4), failures.size()));
  }

  private String createColumn() {
    return "column-" + columnCount++;
  }

  private <T> T choose(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
