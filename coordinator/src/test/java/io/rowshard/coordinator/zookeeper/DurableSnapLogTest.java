package io.rowshard.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.protobuf.ByteString;
import io.rowshard.coordinator.metadata.MetadataStore.Activation;
import io.rowshard.coordinator.metadata.MetadataStore.Write;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.TxnLog.TxnIterator;
import org.apache.zookeeper.txn.SetDataTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Where a sync fails here, the directory that it opens has been renamed. */
class DurableSnapLogTest {
  @TempDir Path directory;

  @Test
  void syncNeverSucceedsAfterAFailedOne() throws IOException {
    EmbeddedZooKeeper.configureLibrary(null);
    List<IOException> failures = new ArrayList<>();
    DurableSnapLog log = new DurableSnapLog(directory, failures::add);
    Path files = log.getSnapDir().toPath();
    log.commit();

    Path renamedFiles = Files.move(files, directory.resolve("renamed"));
    assertThatIOException().isThrownBy(log::commit);
    Files.move(renamedFiles, files);

    assertThatIOException().isThrownBy(log::commit);
    assertThatIOException().isThrownBy(log::rollLog);
    assertThat(failures).singleElement().asString().contains(files.toString());
    log.close();
  }

  /** With 256 KiB of preallocation, the third append writes a zero into the second transaction. */
  @Test
  void transactionsThatShareASyncStayIntact() throws IOException {
    EmbeddedZooKeeper.configureLibrary(null);
    DurableSnapLog log = new DurableSnapLog(directory, failure -> {});
    log.append(createRequest(1, (512 << 10) - 2000));
    log.commit();
    log.append(createRequest(2, 600_000));
    log.append(createRequest(3, 1));
    log.commit();

    try (TxnIterator transactions = log.readTxnLog(3)) {
      assertThat(transactions.getHeader().getZxid()).isEqualTo(3);
    }
    log.close();
  }

  @Test
  void readingTheLastTransactionSkipsAtMostOneBoundedLogFile() throws IOException {
    EmbeddedZooKeeper.configureLibrary(null);
    DurableSnapLog log = new DurableSnapLog(directory, failure -> {});
    for (int zxid = 1; zxid <= 30; zxid++) {
      log.append(createRequest(zxid, 1 << 20));
      log.commit();
    }

    try (TxnIterator transactions = log.readTxnLog(30)) {
      assertThat(transactions.getHeader().getZxid()).isEqualTo(30);
      assertThat(transactions.getStorageSize()).isLessThan(10 << 20);
    }
    assertThat(log.getTotalLogSize()).isGreaterThan(30 << 20);
    log.close();
  }

  /** A leader waits 2.5 s for an acknowledgement, so syncs of 1.5 s permit one for each commit. */
  @Test
  @ExpectedToFail(
      value = "Each commit syncs the directory after the log",
      withExceptions = MultipleFailuresError.class)
  void commitToAnExistingLogSyncsNoDirectory() throws Exception {
    EmbeddedZooKeeper.configureLibrary(null);
    DurableSnapLog log = new DurableSnapLog(directory, failure -> {});
    AtomicInteger syncCount = new AtomicInteger();
    // DurableSnapLog.syncDirectory calls toPath once for each sync.
    @SuppressWarnings("serial")
    File countingDirectory =
        new File(log.getSnapDir().getPath()) {
          @Override
          public Path toPath() {
            syncCount.incrementAndGet();
            return super.toPath();
          }
        };
    replaceField(log, "snapDir", countingDirectory);
    log.append(createRequest(1, 1));
    log.commit();
    assertThat(syncCount.getAndSet(0)).as("the syncs of the new log's name").isOne();

    log.append(createRequest(2, 1));
    log.commit();

    int commitSyncCount = syncCount.get();
    log.close();
    assertThat(commitSyncCount).isBetween(0, 1);
    assertSoftly(softly -> softly.assertThat(commitSyncCount).isZero());
  }

  @Test
  @ExpectedToFail(
      value = "Any failed write of the log ends the process",
      withExceptions = MultipleFailuresError.class)
  void memberContinuesAfterItsDiskWasFull() throws Exception {
    try (Ensemble ensemble = new Ensemble(directory)) {
      ensemble.createCluster();
      int followerIndex = (ensemble.waitForLeader() + 1) % 3;
      DurableSnapLog log = ensemble.getDatabase(followerIndex).getFiles();
      AtomicBoolean isFull = new AtomicBoolean(true);
      AtomicInteger successCount = new AtomicInteger();
      replaceField(
          log,
          "txnLog",
          new FileTxnLog(log.getDataLogDir()) {
            @Override
            public synchronized boolean append(Request request) throws IOException {
              if (isFull.getAndSet(false)) {
                throw new IOException("No space left on device");
              }
              successCount.incrementAndGet();
              return super.append(request);
            }
          });

      ensemble.commit(ensemble.acquireTerm(), List.of(new Write("key", ByteString.EMPTY)));
      Ensemble.waitUntil(() -> !ensemble.aborts.isEmpty() || successCount.get() > 0);
      ensemble.stop(0, 1, 2);
      boolean unused = ensemble.runtime.call(() -> true); // The loop has reported all aborts.

      List<Throwable> aborts = List.copyOf(ensemble.aborts);
      ensemble.aborts.clear();
      aborts.forEach(abort -> assertThat(abort).hasRootCauseMessage("No space left on device"));
      assertSoftly(softly -> softly.assertThat(aborts).isEmpty());
    }
  }

  private static void replaceField(DurableSnapLog log, String name, Object value)
      throws ReflectiveOperationException {
    Field field = FileTxnSnapLog.class.getDeclaredField(name);
    field.setAccessible(true);
    field.set(log, value);
  }

  private static Request createRequest(long zxid, int dataBytes) {
    byte[] data = new byte[dataBytes];
    Arrays.fill(data, (byte) 1);
    return new Request(
        new TxnHeader(1, 1, zxid, 0, OpCode.setData), new SetDataTxn("/node", data, 1), null);
  }

  @Test
  void failedSyncAbortsThatMemberAndTheOthersCommit() throws Exception {
    try (Ensemble ensemble = new Ensemble(directory)) {
      ensemble.start(0, 1, 2);
      ensemble.waitUntilJoined(0, 1, 2);
      Activation activation = ensemble.acquireTerm();
      int followerIndex = (ensemble.waitForLeader() + 1) % 3;
      Path followerDirectory = ensemble.getDirectory(followerIndex);

      Files.move(followerDirectory, directory.resolve("renamed"));
      long version = ensemble.commit(activation, List.of(new Write("key", ByteString.EMPTY)));
      Ensemble.waitUntil(() -> !ensemble.aborts.isEmpty());
      ensemble.stop(followerIndex);

      assertThat(version).isGreaterThan(activation.version());
      assertThat(ensemble.aborts.peek()).hasMessageContaining(followerDirectory.toString());
      ensemble.aborts.clear();
    }
  }
}
