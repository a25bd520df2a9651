package io.rowshard.storage.entry;

import io.rowshard.storage.entry.EntrySource.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Visits each key of several sources once, with all its versions. It has the threading rules of
 * {@link EntrySource}.
 */
public final class MergingCursor {
  /** A source, with its age: 0 is the newest. */
  private record Input(EntrySource source, Slice key, int age) implements Comparable<Input> {
    @Override
    public int compareTo(Input other) {
      int order = key.compare(other.key);
      return order != 0 ? order : Integer.compare(age, other.age);
    }
  }

  private final PriorityQueue<Input> ready = new PriorityQueue<>();

  /** The inputs that must advance before the next key is known. */
  private final List<Input> consumed = new ArrayList<>();

  private final List<Slice> versions = new ArrayList<>();

  private final long cutoffMillis;

  /** While a large row is being read: its versions before {@link #foldIndex}. */
  private @Nullable VersionFold fold;

  private int foldIndex;
  private long largeRowCount;

  /** Merges {@code sources}, which are newest first. Cells below the cutoff may be dropped. */
  public MergingCursor(List<EntrySource> sources, long cutoffMillis) {
    this.cutoffMillis = cutoffMillis;
    for (EntrySource source : sources) {
      consumed.add(new Input(source, source.getEntry().getKey(), consumed.size()));
    }
  }

  public Status next() throws IOException {
    if (fold != null) {
      return continueFold(fold);
    }
    for (int index = consumed.size() - 1; index >= 0; index--) {
      Status status = consumed.get(index).source.next();
      if (status == Status.READY) {
        ready.add(consumed.remove(index));
      } else if (status == Status.EXHAUSTED) {
        consumed.remove(index);
      }
    }
    if (!consumed.isEmpty()) {
      return Status.NEEDS_FETCH;
    }
    if (ready.isEmpty()) {
      return Status.EXHAUSTED;
    }
    versions.clear();
    boolean isLarge = false;
    do {
      Input input = ready.remove();
      consumed.add(input);
      Slice version = input.source.getEntry().getValue();
      versions.add(version);
      isLarge |= version.isEmpty();
    } while (!ready.isEmpty() && ready.element().key.compare(getKey()) == 0);
    if (!isLarge) {
      return Status.READY;
    }
    fold = new VersionFold(cutoffMillis);
    foldIndex = 0;
    largeRowCount++;
    return continueFold(fold);
  }

  private Status continueFold(VersionFold current) throws IOException {
    for (; foldIndex < versions.size() && !current.isComplete(); foldIndex++) {
      if (versions.get(foldIndex).isEmpty()) {
        return Status.NEEDS_FETCH;
      }
      current.add(versions.set(foldIndex, Slice.of(Bytes.EMPTY)));
    }
    versions.clear();
    versions.addAll(current.getVersions());
    fold = null;
    return Status.READY;
  }

  /** Returns whether the next {@link #fetch} reads a large entry. */
  public boolean isReadingLargeRow() {
    return fold != null;
  }

  /** Returns the number of large rows that this cursor has begun to read. */
  public long getLargeRowCount() {
    return largeRowCount;
  }

  public Slice getKey() {
    return consumed.get(0).key;
  }

  /** Returns the versions of the current key, newest first. */
  public List<Slice> getVersions() {
    return versions;
  }

  /** Fetches, in parallel, for every source that needs it. Returns the number of bytes read. */
  public CompletableFuture<Integer> fetch() {
    if (fold != null) {
      return consumed
          .get(foldIndex)
          .source
          .fetchValue()
          .thenApply(
              version -> {
                versions.set(foldIndex, version);
                return version.getLength();
              });
    }
    CompletableFuture<Integer> byteCount = CompletableFuture.completedFuture(0);
    for (Input input : consumed) {
      byteCount = byteCount.thenCombine(input.source.fetch(), Integer::sum);
    }
    return byteCount;
  }
}
