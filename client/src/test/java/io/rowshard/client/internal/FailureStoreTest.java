package io.rowshard.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Delete;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.FlushException;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.FailureOwner.Batch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks random histories of three owners, whose flushes finish in any order, against a model. */
final class FailureStoreTest {
  private final StoreRegistry registry = new StoreRegistry();
  private final FailureStore store = new FailureStore(registry, /* hasListener= */ false);
  private final List<FailureOwner> owners =
      Stream.generate(() -> new FailureOwner(store, null, () -> true)).limit(3).toList();
  private final List<Flush> pendingFlushes = new ArrayList<>();
  private final List<Flush> undismissedFlushes = new ArrayList<>();
  private final Map<WriteException, Batch> batchesByFailure = new HashMap<>();
  private final Set<WriteException> acknowledged = new HashSet<>();
  private final Set<WriteException> acknowledgedByOwner = new HashSet<>();

  static LongStream listSeeds() {
    return LongStream.range(0, 100);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyFailureReachesItsOwnerAndCloseThrowsExactlyTheUnacknowledged(long seed) {
    Random random = new Random(seed);
    for (int step = 0; step < 300; step++) {
      FailureOwner owner = owners.get(random.nextInt(owners.size()));
      switch (random.nextInt(7)) {
        case 0, 1 -> addFailure(owner.getOpenBatch());
        case 2 -> pendingFlushes.add(startFlush(owner, Flush.Kind.ASYNCHRONOUS));
        case 3 -> pendingFlushes.add(startFlush(owner, Flush.Kind.BLOCKING));
        case 4, 5 -> removeAny(pendingFlushes, random).forEach(flush -> finishFlush(flush, random));
        default -> removeAny(undismissedFlushes, random).forEach(this::acknowledgeReport);
      }
    }
    pendingFlushes.forEach(flush -> finishFlush(flush, random));

    Flush close = startFlush(new FailureOwner(store, null, () -> false), Flush.Kind.CLOSE);
    assertThat(listFailures(close))
        .containsExactlyInAnyOrderElementsOf(
            batchesByFailure.keySet().stream().filter(f -> !acknowledged.contains(f)).toList());
    acknowledgeReport(close);
    owners.forEach(owner -> acknowledgeReport(startFlush(owner, Flush.Kind.BLOCKING)));
    assertThat(acknowledgedByOwner).isEqualTo(batchesByFailure.keySet());
    assertThat(registry.listStores()).isEmpty();
  }

  private void addFailure(Batch batch) {
    WriteException failure =
        new WriteException(
            WriteStatus.NOT_APPLIED, ErrorCode.TIMEOUT, new Delete("t", new byte[1]), "", null);
    store.addFailure(failure, batch);
    batchesByFailure.put(failure, batch);
  }

  private Flush startFlush(FailureOwner owner, Flush.Kind kind) {
    return store.startFlush(owner, kind, /* depth= */ 0, /* listenerDepth= */ 0);
  }

  private void finishFlush(Flush flush, Random random) {
    boolean isAbandoned = random.nextInt(4) == 0;
    if (isAbandoned && random.nextBoolean()) {
      store.abandonFlush(flush, /* needsReport= */ true);
    }
    List<WriteException> failures = listFailures(flush);
    batchesByFailure.forEach(
        (failure, batch) -> {
          boolean isCovered =
              flush.kind == Flush.Kind.BLOCKING
                  && batch.owner() == flush.batch.owner()
                  && batch.index() < flush.batch.index()
                  && !acknowledgedByOwner.contains(failure);
          if (isCovered || batch.equals(flush.batch)) {
            assertThat(failures.contains(failure)).as("%s is reported", batch).isTrue();
          }
        });
    if (isAbandoned) {
      store.abandonFlush(flush, /* needsReport= */ true);
    }
    if (flush.kind == Flush.Kind.ASYNCHRONOUS) {
      undismissedFlushes.add(flush);
    } else if (!isAbandoned) {
      acknowledgeReport(flush);
    }
  }

  private void acknowledgeReport(Flush flush) {
    for (WriteException failure : listFailures(flush)) {
      acknowledged.add(failure);
      if (batchesByFailure.get(failure).owner() == flush.batch.owner()) {
        acknowledgedByOwner.add(failure);
      }
    }
    flush.acknowledgeReport();
  }

  private static List<WriteException> listFailures(Flush flush) {
    FlushException report = flush.prepareReport();
    if (report == null) {
      return List.of();
    }
    assertThat(report.getFailures()).hasSize((int) report.getFailureCount());
    return report.getFailures();
  }

  private static List<Flush> removeAny(List<Flush> flushes, Random random) {
    return flushes.isEmpty() ? List.of() : List.of(flushes.remove(random.nextInt(flushes.size())));
  }
}
