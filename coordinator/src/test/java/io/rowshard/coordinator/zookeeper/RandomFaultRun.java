package io.rowshard.coordinator.zookeeper;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.rowshard.coordinator.metadata.MetadataStore.Activation;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Random commits, stops and disk faults on a real ensemble. The seed fixes the choices, but not the
 * timing of threads.
 *
 * <p>The fault model: any members and servers stop, and one member at a time has a faulty disk,
 * until it has joined a quorum. Every term must start with the committed entries. If the servers
 * and two members with intact disks run, then a term must start and every running replica of the
 * cluster must become equal.
 */
final class RandomFaultRun {
  private static final int STEP_COUNT = 30;
  private static final int KEY_COUNT = 600;
  private static final int LARGE_VALUE_BYTES = 10_000;
  private static final int TIMEOUT_SECONDS = 60;
  private static final int NONE = -1;

  private enum DiskFault {
    OLD,
    EMPTY,
    FOREIGN,
    FLIPPED_BIT,
    TRUNCATED_FILE,
    DELETED_FILE
  }

  private final SplittableRandom random;
  private final Path directory;
  private final Ensemble ensemble;
  private final List<String> trace = new ArrayList<>();
  private final List<List<Path>> backups =
      List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  private final Map<String, ByteString> expected = new HashMap<>();

  /** The last batch, if its outcome is unknown. */
  private List<Write> pendingWrites = List.of();

  private long highestVersion;
  private Activation activation;
  private DiskFault diskFault;
  private int faultyIndex = NONE;
  private int stoppedServerIndex = NONE;

  private RandomFaultRun(long seed, Path directory, Ensemble ensemble) {
    this.random = new SplittableRandom(seed);
    this.directory = directory;
    this.ensemble = ensemble;
  }

  static void runSeed(long seed, Path directory) throws Exception {
    try (Ensemble ensemble = new Ensemble(directory)) {
      RandomFaultRun run = new RandomFaultRun(seed, directory, ensemble);
      try {
        run.runSteps();
      } catch (Exception | AssertionError e) {
        throw new AssertionError("seed=%d failed after %s".formatted(seed, run.trace), e);
      }
    }
  }

  private void runSteps() throws Exception {
    activation = ensemble.createCluster();
    expected.putAll(activation.entries());
    commitBatch(createBatch(random, KEY_COUNT, LARGE_VALUE_BYTES));
    for (int step = 0; step < STEP_COUNT; step++) {
      // Commits depend on timing, and must not shift the choice of later faults.
      SplittableRandom commitRandom = random.split();
      changeMembers(commitRandom);
      if (random.nextInt(4) > 0 && isRecoveryRequired()) {
        verifyRecovery();
      } else {
        Thread.sleep(random.nextInt(700));
        tryStartTerm();
      }
      commitBatches(commitRandom);
    }
    if (stoppedServerIndex != NONE) {
      toggleServer();
    }
    // The files must hold what the members had in memory.
    for (int round = 0; round < 2; round++) {
      for (int index : listMembers(true)) {
        stopMember(index);
      }
      ensemble.start(0, 1, 2);
      verifyRecovery();
    }
  }

  private void changeMembers(SplittableRandom commitRandom) throws Exception {
    if (random.nextInt(stoppedServerIndex == NONE ? 15 : 3) == 0) {
      toggleServer();
    }
    int[] stoppedIndexes = listMembers(false);
    int stopPercent = new int[] {100, 25, 25, 0}[stoppedIndexes.length];
    if (random.nextInt(100) >= stopPercent) {
      startMember(stoppedIndexes[random.nextInt(stoppedIndexes.length)]);
      return;
    }
    int[] runningIndexes = listMembers(true);
    // A batch races with the stop, or reaches a leader that has just lost its quorum.
    int batchTiming = random.nextInt(3);
    if (batchTiming == 0) {
      submitPendingBatch(commitRandom);
    }
    stopMember(runningIndexes[random.nextInt(runningIndexes.length)]);
    if (batchTiming == 1) {
      submitPendingBatch(commitRandom);
    }
  }

  private int[] listMembers(boolean running) {
    return IntStream.range(0, 3)
        .filter(index -> (ensemble.getStore(index) != null) == running)
        .toArray();
  }

  private void toggleServer() throws IOException {
    if (stoppedServerIndex == NONE) {
      stoppedServerIndex = random.nextInt(3);
      trace.add("stop server " + stoppedServerIndex);
      ensemble.stopServer(stoppedServerIndex);
    } else {
      trace.add("start server");
      ensemble.startServer(stoppedServerIndex);
      stoppedServerIndex = NONE;
    }
  }

  private void stopMember(int index) throws IOException {
    trace.add("stop " + index);
    DurableSnapLog files = ensemble.getDatabase(index).getFiles();
    ensemble.stop(index);
    if (isForeign(index)) {
      Ensemble.copyDirectory(directory.resolve("unmounted"), ensemble.getDirectory(index));
      faultyIndex = NONE;
      return;
    }
    if (random.nextInt(6) == 0) {
      files.purgeFiles();
    }
    if (index != faultyIndex) {
      Path backup = directory.resolve("backup-" + trace.size());
      Ensemble.copyDirectory(ensemble.getDirectory(index), backup);
      backups.get(index).add(backup);
      if (backups.get(index).size() > 3) {
        Ensemble.deleteDirectory(backups.get(index).remove(0));
      }
    }
  }

  private void startMember(int index) throws Exception {
    if (faultyIndex == NONE && random.nextInt(3) > 0) {
      faultyIndex = index;
      diskFault = random.nextBoolean() ? DiskFault.OLD : selectElement(List.of(DiskFault.values()));
      injectDiskFault(ensemble.getDirectory(index));
    }
    trace.add("start " + index);
    ensemble.start(index);
    if (index != faultyIndex || diskFault == DiskFault.OLD) {
      assertThat(ensemble.getPeer(index).getSummary().getDamaged())
          .as("member %s wrote files that fail verification", index)
          .isFalse();
    }
  }

  private void injectDiskFault(Path target) throws Exception {
    trace.add(diskFault.toString());
    switch (diskFault) {
      case OLD -> {
        List<Path> copies = backups.get(faultyIndex);
        Path backup = selectElement(copies.subList(0, Math.max(1, copies.size() - 1)));
        trace.add(backup.getFileName().toString());
        Ensemble.copyDirectory(backup, target);
      }
      case EMPTY -> Ensemble.deleteDirectory(target);
      case FOREIGN -> {
        Ensemble.copyDirectory(target, directory.resolve("unmounted"));
        long minEpoch = random.nextBoolean() ? 0 : 100_000;
        Path foreign = directory.resolve("foreign-" + trace.size());
        Ensemble.copyDirectory(Ensemble.createForeignDirectory(foreign, minEpoch), target);
      }
      case FLIPPED_BIT, TRUNCATED_FILE, DELETED_FILE -> damageFiles(target, random.split());
    }
  }

  private void damageFiles(Path target, SplittableRandom fileRandom) throws IOException {
    try (Stream<Path> paths = Files.walk(target)) {
      for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
        if (Files.size(file) == 0 || fileRandom.nextBoolean()) {
          continue;
        }
        int offset = fileRandom.nextInt(Math.toIntExact(Files.size(file)));
        trace.add(file.getFileName() + "@" + offset);
        switch (diskFault) {
          case FLIPPED_BIT -> Ensemble.flipBit(file, offset);
          case TRUNCATED_FILE -> Files.write(file, Arrays.copyOf(Files.readAllBytes(file), offset));
          default -> Files.delete(file);
        }
      }
    }
  }

  private <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private boolean isForeign(int index) {
    return index == faultyIndex && diskFault == DiskFault.FOREIGN;
  }

  private boolean isRecoveryRequired() {
    return stoppedServerIndex == NONE
        && Arrays.stream(listMembers(true)).filter(index -> index != faultyIndex).count() >= 2;
  }

  private void verifyRecovery() throws Exception {
    int[] indexes = Arrays.stream(listMembers(true)).filter(index -> !isForeign(index)).toArray();
    long startNanos = System.nanoTime();
    do {
      assertThat(System.nanoTime() - startNanos)
          .as("nanoseconds until a term starts")
          .isLessThan(SECONDS.toNanos(TIMEOUT_SECONDS));
      ensemble.waitUntilJoined(indexes);
    } while (!tryStartTerm());
    trace.add("recovered in %d ms".formatted((System.nanoTime() - startNanos) / 1_000_000));
    long zxid = ensemble.getDatabase(ensemble.waitForLeader()).getDataTreeLastProcessedZxid();
    for (int index : indexes) {
      Ensemble.waitUntil(
          () ->
              ensemble.getStore(index).isInQuorum()
                  && ensemble.getDatabase(index).getDataTreeLastProcessedZxid() >= zxid);
      assertExpectedEntries("the replica of member " + index, ensemble.readReplica(index));
      if (index == faultyIndex) {
        faultyIndex = NONE;
      }
    }
    ensemble.aborts.removeIf(
        failure -> failure.toString().contains("belongs to cluster_id=foreign-cluster"));
    assertThat(ensemble.aborts).isEmpty();
  }

  /** Starts a term if there is a leader, and checks its entries. */
  private boolean tryStartTerm() throws Exception {
    if (activation != null) {
      activation.term().close();
      activation = null;
    }
    for (int index : listMembers(true)) {
      activation = ensemble.tryAcquireTerm(index);
      if (activation != null) {
        trace.add("term on %d at 0x%x".formatted(index, activation.version()));
        if (activation.version() > highestVersion) {
          applyWrites(pendingWrites);
        }
        pendingWrites = List.of();
        assertExpectedEntries("the term of member " + index, activation.entries());
        publishVersion(activation.version());
        return true;
      }
    }
    return false;
  }

  private void assertExpectedEntries(String subject, Map<String, ByteString> actual) {
    long wrongCount =
        Sets.union(expected.keySet(), actual.keySet()).stream()
            .filter(key -> !Objects.equals(expected.get(key), actual.get(key)))
            .count();
    assertThat(wrongCount).as("wrong entries in %s", subject).isZero();
  }

  /** Commits nothing, a few small batches, or enough to cause snapshots. */
  private void commitBatches(SplittableRandom commitRandom) throws Exception {
    int batchCount = new int[] {0, 0, 3, 20, 20, 20}[commitRandom.nextInt(6)];
    int writeCount = new int[] {2, 2, 2, 20, 20, 150}[commitRandom.nextInt(6)];
    int valueBytes = writeCount > 2 ? LARGE_VALUE_BYTES : 10;
    for (int index = 0; index < batchCount && activation != null; index++) {
      commitBatch(createBatch(commitRandom, writeCount, valueBytes));
    }
  }

  private void commitBatch(List<Write> writes) throws Exception {
    try {
      publishVersion(ensemble.commit(activation, writes));
      applyWrites(writes);
    } catch (ExecutionException e) {
      assertThat(e).hasCauseInstanceOf(IOException.class);
      pendingWrites = writes;
      activation.term().close();
      activation = null;
    }
  }

  private void submitPendingBatch(SplittableRandom commitRandom) throws Exception {
    if (activation != null) {
      int writeCount = commitRandom.nextBoolean() ? 2 : KEY_COUNT;
      trace.add("pending batch of " + writeCount);
      pendingWrites = createBatch(commitRandom, writeCount, LARGE_VALUE_BYTES);
      CompletableFuture<Long> unused =
          ensemble.runtime.call(() -> activation.term().commit(pendingWrites));
      Thread.sleep(commitRandom.nextInt(100));
    }
  }

  private static List<Write> createBatch(SplittableRandom source, int writeCount, int valueBytes) {
    List<Write> writes = new ArrayList<>();
    for (int keyIndex : source.ints(0, KEY_COUNT).distinct().limit(writeCount).toArray()) {
      byte[] value = new byte[valueBytes];
      source.nextBytes(value);
      writes.add(
          new Write(
              "key-" + keyIndex, source.nextInt(10) == 0 ? null : ByteString.copyFrom(value)));
    }
    return writes;
  }

  private void applyWrites(List<Write> writes) {
    writes.forEach(write -> expected.compute(write.key(), (key, oldValue) -> write.value()));
  }

  /** Only one server acts on each version. */
  private void publishVersion(long version) throws IOException {
    assertThat(version).as("the metadata version").isGreaterThanOrEqualTo(highestVersion);
    highestVersion = version;
    int serverIndex = (int) (version % 3);
    ensemble.publishVersion(
        version, serverIndex == stoppedServerIndex ? (serverIndex + 1) % 3 : serverIndex);
  }
}
