package io.rowshard.simulator;

import com.google.common.collect.Maps;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** File names, as processes see them and as the device holds them. */
final class Directory {
  /** A creation has no source, and a deletion has no target. */
  private record Change(@Nullable String source, @Nullable String target, Inode inode) {}

  private final List<Change> unsyncedChanges = new ArrayList<>();
  private final SortedMap<String, Inode> durableFiles;
  private SortedMap<String, Inode> files;
  private long usedBytes;

  Directory(SortedMap<String, Inode> initialFiles) {
    durableFiles = copyFiles(initialFiles);
    files = new TreeMap<>(durableFiles);
    usedBytes = sumLengths();
  }

  static SortedMap<String, Inode> copyFiles(SortedMap<String, Inode> files) {
    return new TreeMap<>(Maps.transformValues(files, Inode::copy));
  }

  SortedMap<String, Inode> getFiles() {
    return Collections.unmodifiableSortedMap(files);
  }

  long getUsedBytes() {
    return usedBytes;
  }

  /**
   * Accounts for a write that changed the length of {@code inode}. A deleted file takes no space.
   */
  void recordGrowth(Inode inode, long addedBytes) {
    if (!inode.isDeleted()) {
      usedBytes += addedBytes;
    }
  }

  void truncateFile(Inode inode, int blockCount) {
    usedBytes -= inode.getLength();
    inode.truncatePages(blockCount);
    usedBytes += inode.getLength();
  }

  Inode getFile(String name) throws NoSuchFileException {
    Inode inode = files.get(name);
    if (inode == null) {
      throw new NoSuchFileException(name);
    }
    return inode;
  }

  Inode create(String name) throws FileAlreadyExistsException {
    Inode inode = new Inode();
    if (files.putIfAbsent(name, inode) != null) {
      throw new FileAlreadyExistsException(name);
    }
    unsyncedChanges.add(new Change(null, name, inode));
    return inode;
  }

  void rename(String source, String target) throws NoSuchFileException {
    Inode inode = getFile(source);
    files.remove(source);
    freeSpace(files.put(target, inode));
    unsyncedChanges.add(new Change(source, target, inode));
  }

  void delete(String name) {
    Inode inode = files.remove(name);
    if (inode != null) {
      freeSpace(inode);
      unsyncedChanges.add(new Change(name, null, inode));
    }
  }

  void sync() {
    unsyncedChanges.forEach(this::persist);
    unsyncedChanges.clear();
  }

  /**
   * Keeps none, all or a random subset of the unsynced changes, then does the same in each file.
   */
  void losePower(RandomGenerator random, boolean isTearing) {
    double survivalProbability = isTearing ? random.nextInt(3) / 2.0 : 0;
    unsyncedChanges.removeIf(change -> random.nextDouble() >= survivalProbability);
    sync();
    files = new TreeMap<>(durableFiles);
    for (Inode inode : files.values()) {
      inode.setDeleted(false);
      inode.losePower(random, isTearing);
    }
    usedBytes = sumLengths();
  }

  /** Applies {@code change} to the device, unless it depends on a change that was lost. */
  private void persist(Change change) {
    if (change.source != null && !durableFiles.remove(change.source, change.inode)) {
      return;
    }
    if (change.target != null) {
      durableFiles.put(change.target, change.inode);
    }
  }

  private void freeSpace(@Nullable Inode inode) {
    if (inode != null) {
      inode.setDeleted(true);
      usedBytes -= inode.getLength();
    }
  }

  private long sumLengths() {
    return files.values().stream().mapToLong(Inode::getLength).sum();
  }
}
