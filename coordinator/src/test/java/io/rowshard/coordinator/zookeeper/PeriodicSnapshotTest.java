package io.rowshard.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.zookeeper.ZooDefs.Ids;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.txn.CreateTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member applies a transaction that the others have committed before its own log has it. */
class PeriodicSnapshotTest {
  @TempDir Path directory;

  @Test
  void restartLoadsNoSnapshotThatIsAheadOfTheSyncedLog() throws IOException {
    EmbeddedZooKeeper.configureLibrary(null);
    VerifiedDatabase database = loadDatabase("member");
    DurableSnapLog files = database.getFiles();
    Request logged = createRequest(1, "/logged");
    Request unlogged = createRequest(2, "/unlogged");
    files.append(logged);
    files.commit();
    database.processTxn(logged.getHdr(), logged.getTxn(), null);
    // The tree's zxid advances only at the end of a transaction.
    database.processTxn(unlogged.getHdr(), unlogged.getTxn(), null);
    database.setlastProcessedZxid(1);

    files.save(database.getDataTree(), database.getSessionWithTimeOuts(), false);
    files.commit();

    VerifiedDatabase beforeSync = loadCopy("before-sync");
    assertThat(beforeSync.getNode("/logged")).isNotNull();
    assertThat(beforeSync.getNode("/unlogged")).isNull();

    files.append(unlogged);
    assertThat(files.findMostRecentSnapshot()).hasName("snapshot.0");
    files.commit();

    assertThat(files.findMostRecentSnapshot()).hasName("snapshot.1");
    assertThat(loadCopy("after-sync").getNode("/unlogged")).isNotNull();
    files.close();
  }

  private VerifiedDatabase loadCopy(String name) throws IOException {
    Ensemble.copyDirectory(directory.resolve("member"), directory.resolve(name));
    VerifiedDatabase database = loadDatabase(name);
    database.close();
    return database;
  }

  private VerifiedDatabase loadDatabase(String name) throws IOException {
    DurableSnapLog files = new DurableSnapLog(directory.resolve(name), failure -> {});
    VerifiedDatabase database = new VerifiedDatabase(files, () -> {}, () -> {});
    database.loadDataBase();
    return database;
  }

  private static Request createRequest(int zxid, String path) {
    return new Request(
        new TxnHeader(1, zxid, zxid, 0, OpCode.create),
        new CreateTxn(path, new byte[0], Ids.OPEN_ACL_UNSAFE, false, zxid),
        null);
  }
}
