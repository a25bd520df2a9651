package io.rowshard.server.cluster;

import io.rowshard.runtime.Disk;
import io.rowshard.runtime.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Marks a data directory with the empty file {@code owner-ID}, so that the coordinators can refuse
 * another server that starts on it. The ID is not in the {@link IdentityFile}, because an operator
 * may copy that between servers.
 */
public final class DirectoryOwner {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryOwner.class);
  private static final String PREFIX = "owner-";
  private static final Pattern NAME_PATTERN = Pattern.compile(PREFIX + "([1-9][0-9]{0,8})");

  private final EventLoop loop;
  private final Disk disk;
  private final boolean hadCluster;
  private List<Integer> markedIds;
  private boolean isWriting;

  public DirectoryOwner(EventLoop loop, Disk disk, IdentityFile identity) throws IOException {
    this.loop = loop;
    this.disk = disk;
    hadCluster = !identity.getClusterId().isEmpty();
    markedIds = readMarks();
  }

  /** Returns the servers that have marked the directory. An ID means nothing without a cluster. */
  public List<Integer> listOwnerIds() {
    return hadCluster ? markedIds : List.of();
  }

  /** Makes {@code serverId} the only owner, in the background. A later call repeats a failure. */
  public void markDirectory(int serverId) {
    if (isWriting || markedIds.equals(List.of(serverId))) {
      return;
    }
    isWriting = true;
    loop.observe(
        loop.submit(EventLoop.Pool.LOG, () -> writeMark(serverId)),
        ids -> {
          isWriting = false;
          markedIds = ids;
        },
        failure -> {
          isWriting = false;
          LOG.warn("Cannot create the file {}{}: {}", PREFIX, serverId, failure.toString());
        });
  }

  private List<Integer> readMarks() throws IOException {
    return disk.list().stream()
        .map(NAME_PATTERN::matcher)
        .filter(Matcher::matches)
        .map(matcher -> Integer.valueOf(matcher.group(1)))
        .toList();
  }

  private List<Integer> writeMark(int serverId) throws IOException {
    List<Integer> previousIds = readMarks();
    if (!previousIds.contains(serverId)) {
      disk.create(PREFIX + serverId, Disk.Mode.BUFFERED).close();
    }
    for (int id : previousIds) {
      if (id != serverId) {
        disk.delete(PREFIX + id);
      }
    }
    disk.syncDirectory();
    return List.of(serverId);
  }
}
