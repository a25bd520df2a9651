package io.rowshard.coordinator.zookeeper;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory for a member's files, whose last {@code version} the leader lacks.
 *
 * @param mayBeUncommitted the leader lacks only one transaction. Any failure of a leader can cause
 *     that, so only the newest such archives are kept.
 */
record MetadataArchive(long version, boolean mayBeUncommitted) {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataArchive.class);
  private static final String UNCONFIRMED_PREFIX = "unconfirmed-";
  private static final int MAX_UNCONFIRMED_COUNT = 3;

  /** Links {@code files} into the archive in {@code dataDirectory}, durably. */
  void storeFiles(Path dataDirectory, List<File> files) throws IOException {
    Path archive =
        dataDirectory.resolve((mayBeUncommitted ? UNCONFIRMED_PREFIX : "replaced-") + version);
    Files.createDirectories(archive);
    for (File file : files) {
      Path link = archive.resolve(file.getName());
      if (Files.notExists(link)) { // An interrupted attempt may have created it.
        Files.createLink(link, file.toPath());
      }
    }
    DurableSnapLog.syncDirectory(archive.toFile());
    DurableSnapLog.syncDirectory(dataDirectory.toFile());
    LOG.warn(
        "The leader lacks metadata_version={}, which may have committed. This coordinator's copy is"
            + " kept in {}",
        version,
        archive);
    if (mayBeUncommitted) {
      deleteOldArchives(dataDirectory);
    }
  }

  private void deleteOldArchives(Path dataDirectory) {
    try (Stream<Path> paths = Files.list(dataDirectory)) {
      List<Long> oldVersions =
          paths
              .map(path -> path.getFileName().toString())
              .filter(name -> name.matches(UNCONFIRMED_PREFIX + "[0-9]{1,18}"))
              .map(name -> Long.valueOf(name.substring(UNCONFIRMED_PREFIX.length())))
              .filter(other -> other != version)
              .sorted(Comparator.reverseOrder())
              .skip(MAX_UNCONFIRMED_COUNT - 1)
              .toList();
      for (long oldVersion : oldVersions) {
        MoreFiles.deleteRecursively(
            dataDirectory.resolve(UNCONFIRMED_PREFIX + oldVersion),
            RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      LOG.warn("Cannot delete old archives in {}", dataDirectory, e);
    }
  }
}
