package io.rowshard.segment.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.rowshard.runtime.Disk;
import io.rowshard.runtime.FileDisk;
import io.rowshard.segment.format.ReplicaName;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class OpenFileCacheTest {
  private static final ReplicaName NAME = createName(0);

  private final FileDisk disk;
  private final OpenFileCache cache;
  private final Disk.File file;

  OpenFileCacheTest(@TempDir Path directory) throws IOException {
    disk = FileDisk.open(directory);
    cache = new OpenFileCache(disk);
    file = addFile(NAME);
  }

  @AfterEach
  void closeFiles() throws IOException {
    cache.closeUnusedFiles();
    cache.closeUnusedFiles();
    disk.close();
  }

  @Test
  void concurrentReadsLeaveOneOpenFile() throws IOException {
    Disk.File secondFile;
    try (OpenFileCache.Read second = cache.startRead(NAME)) {
      try (OpenFileCache.Read first = cache.startRead(NAME)) {
        assertThat(first.openFile()).isSameAs(file);
        secondFile = second.openFile();
        first.keepOpen();
      }
      second.keepOpen();
    }

    assertClosed(secondFile);
    assertThat(file.getLength()).isZero();
  }

  @Test
  void failedReadClosesItsFile() throws IOException {
    try (OpenFileCache.Read read = cache.startRead(NAME)) {
      assertThat(read.openFile()).isSameAs(file);
    }

    assertClosed(file);
  }

  @Test
  void deletionClosesAnIdleFile() throws IOException {
    cache.deleteFile(NAME);

    assertClosed(file);
  }

  @Test
  void fileThatIsDeletedDuringAReadIsClosedAtItsEnd() throws IOException {
    try (OpenFileCache.Read read = cache.startRead(NAME)) {
      assertThat(read.openFile()).isSameAs(file);
      cache.deleteFile(NAME);
      assertThat(file.getLength()).isZero();
      read.keepOpen();
    }

    assertClosed(file);
  }

  @Test
  void renamedFileIsFoundOnlyUnderItsNewName() throws IOException {
    cache.renameFile(NAME, createName(1));

    assertThatIOException()
        .isThrownBy(() -> cache.takeFile(NAME))
        .isInstanceOf(NoSuchFileException.class);
    try (Disk.File renamed = cache.takeFile(createName(1))) {
      assertThat(renamed).isSameAs(file);
    }
  }

  @Test
  void filesStayOpenOnlyWhileSomeAreReused() throws IOException {
    addFile(createName(1));
    cache.takeFile(createName(1)).close();
    cache.closeUnusedFiles();
    assertThat(file.getLength()).isZero();

    cache.closeUnusedFiles();

    assertClosed(file);
  }

  @Test
  void leastRecentlyUsedFileIsClosedAtTheLimit() throws IOException {
    for (int fileId = 1; fileId < OpenFileCache.MAX_IDLE_COUNT; fileId++) {
      addFile(createName(fileId));
    }
    assertThat(file.getLength()).isZero();

    Disk.File newest = addFile(createName(OpenFileCache.MAX_IDLE_COUNT));

    assertClosed(file);
    assertThat(newest.getLength()).isZero();
  }

  private static ReplicaName createName(long fileId) {
    return new ReplicaName(fileId, 0, ReplicaName.Kind.RUN);
  }

  private Disk.File addFile(ReplicaName name) throws IOException {
    Disk.File created = disk.create(name.toString(), Disk.Mode.DIRECT);
    cache.addFile(name, created);
    return created;
  }

  private static void assertClosed(Disk.File closedFile) {
    assertThatIOException()
        .isThrownBy(closedFile::getLength)
        .isInstanceOf(ClosedChannelException.class);
  }
}
