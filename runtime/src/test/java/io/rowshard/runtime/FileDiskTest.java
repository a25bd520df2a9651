package io.rowshard.runtime;

import static io.rowshard.runtime.Disk.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.runtime.Disk.Mode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class FileDiskTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource
  void deletedFileStaysReadable(Mode mode) throws IOException {
    try (FileDisk disk = FileDisk.open(directory.resolve("a/b"));
        Disk.File file = disk.create("data", mode)) {
      file.write(BLOCK_BYTES, disk.allocateAligned(BLOCK_BYTES).putLong(8, 77));
      file.sync();
      disk.delete("data");
      ByteBuffer content = disk.allocateAligned(3 * BLOCK_BYTES);
      assertThat(file.read(0, content)).isEqualTo(2 * BLOCK_BYTES);
      assertThat(content.getLong(BLOCK_BYTES + 8)).isEqualTo(77);
      assertThat(disk.list()).isEmpty();
    }
  }

  @Test
  void directReadStopsAtAnUnalignedEnd() throws IOException {
    try (FileDisk disk = FileDisk.open(directory)) {
      try (Disk.File file = disk.create("data", Mode.BUFFERED)) {
        file.write(0, ByteBuffer.allocate(5_000));
      }
      try (Disk.File file = disk.open("data", Mode.DIRECT)) {
        assertThat(file.read(0, disk.allocateAligned(4 * BLOCK_BYTES))).isEqualTo(5_000);
      }
    }
  }

  @Test
  void namesFollowTheContract() throws IOException {
    try (FileDisk disk = FileDisk.open(directory)) {
      for (String name : new String[] {"c", "a", "b"}) {
        disk.create(name, Mode.DIRECT).close();
      }
      disk.rename("c", "a");
      disk.syncDirectory();
      assertThat(disk.list()).containsExactly("a", "b");
      assertThatThrownBy(() -> disk.create("a", Mode.DIRECT))
          .isInstanceOf(FileAlreadyExistsException.class);
      assertThatThrownBy(() -> disk.open("c", Mode.DIRECT)).isInstanceOf(NoSuchFileException.class);
    }
  }

  @Test
  void directoryHasOneOwnerAtATime() throws IOException {
    FileDisk owner = FileDisk.open(directory);
    assertThatThrownBy(() -> FileDisk.open(directory)).hasMessageContaining("is in use");
    owner.close();
    FileDisk.open(directory).close();
  }
}
