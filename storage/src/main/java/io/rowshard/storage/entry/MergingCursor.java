package io.rowshard.storage.entry;

import io.rowshard.storage.entry.EntrySource.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;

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
  private boolean hasLargeVersion;

  /** Merges {@code sources}, which are newest first. */
  public MergingCursor(List<EntrySource> sources) {
    for (EntrySource source : sources) {
      consumed.add(new Input(source, source.getEntry().getKey(), consumed.size()));
    }
  }

  public Status next() throws IOException {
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
    hasLargeVersion = false;
    boolean isHidden = false;
    do {
      Input input = ready.remove();
      consumed.add(input);
      if (!isHidden) {
        Slice version = input.source.getEntry().getValue();
        versions.add(version);
        hasLargeVersion |= version.isEmpty();
        isHidden = !version.isEmpty() && Version.hasFlag(version, Version.HIDES_OLDER);
      }
    } while (!ready.isEmpty() && ready.element().key.compare(getKey()) == 0);
    return Status.READY;
  }

  /** Returns whether the current key must be read through {@link #openFragments}. */
  public boolean hasLargeVersion() {
    return hasLargeVersion;
  }

  /**
   * Opens the versions of the current key, newest first. Called on the event loop. They are valid
   * until this cursor advances.
   */
  public List<CompletableFuture<FragmentSource>> openFragments() {
    List<CompletableFuture<FragmentSource>> sources = new ArrayList<>();
    for (Slice version : versions) {
      sources.add(
          version.isEmpty()
              ? consumed.get(sources.size()).source.openFragments()
              : CompletableFuture.completedFuture(SingleFragmentSource.of(version)));
    }
    return sources;
  }

  /** Returns the size of the current key's entries, including those that a newer one hides. */
  public long getInputBytes() {
    long byteCount = 0;
    for (int index = 0; index < consumed.size(); index++) {
      EntryCursor entry = consumed.get(index).source.getEntry();
      byteCount +=
          EntryCursor.HEADER_BYTES + entry.getKey().getLength() + entry.getValue().getLength();
    }
    return byteCount;
  }

  public Slice getKey() {
    return consumed.get(0).key;
  }

  /** Returns the versions of the current key, newest first. A large one is empty. */
  public List<Slice> getVersions() {
    return versions;
  }

  /** Fetches, in parallel, for every source that needs it. Returns the number of bytes read. */
  public CompletableFuture<Integer> fetch() {
    CompletableFuture<Integer> byteCount = CompletableFuture.completedFuture(0);
    for (Input input : consumed) {
      byteCount = byteCount.thenCombine(input.source.fetch(), Integer::sum);
    }
    return byteCount;
  }
}
