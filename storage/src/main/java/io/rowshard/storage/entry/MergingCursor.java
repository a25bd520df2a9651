package io.rowshard.storage.entry;

import io.rowshard.storage.entry.EntrySource.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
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
  private record Input(EntrySource source, Slice key, int age) {}

  /** An input that has no key before {@code bound}, and has not been read. */
  private record DeferredInput(Input input, Slice bound) {}

  private final Direction direction;
  private final PriorityQueue<DeferredInput> deferred;
  private final PriorityQueue<Input> ready = new PriorityQueue<>(this::compareInputs);

  /** The inputs that must advance before the next key is known. */
  private final List<Input> consumed = new ArrayList<>();

  private final List<Slice> versions = new ArrayList<>();
  private boolean hasLargeVersion;
  private int sourceCount;
  private int openedDeferredCount;

  /** Merges ascending {@code sources}, which are newest first. */
  public MergingCursor(List<EntrySource> sources) {
    this(sources, Direction.ASCENDING);
  }

  /** Merges {@code sources}, which are newest first and all have {@code direction}. */
  public MergingCursor(List<EntrySource> sources, Direction direction) {
    this.direction = direction;
    deferred = new PriorityQueue<>(Comparator.comparing(DeferredInput::bound, direction::compare));
    sources.forEach(this::addSource);
  }

  /** Adds a source that is older than all others. Call it only before the first key. */
  public void addSource(EntrySource source) {
    consumed.add(createInput(source));
  }

  /**
   * As {@link #addSource}, for a source that has no key before {@code bound}. It is not read until
   * the cursor nears that bound.
   */
  public void addDeferredSource(EntrySource source, Slice bound) {
    deferred.add(new DeferredInput(createInput(source), bound));
  }

  private int compareInputs(Input left, Input right) {
    int order = direction.compare(left.key, right.key);
    return order != 0 ? order : Integer.compare(left.age, right.age);
  }

  private Input createInput(EntrySource source) {
    return new Input(source, source.getEntry().getKey(), sourceCount++);
  }

  public Status next() throws IOException {
    do {
      advanceConsumedInputs();
      if (!consumed.isEmpty()) {
        return Status.NEEDS_FETCH;
      }
    } while (openDueInputs());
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

  private void advanceConsumedInputs() throws IOException {
    for (int index = consumed.size() - 1; index >= 0; index--) {
      Status status = consumed.get(index).source.next();
      if (status == Status.READY) {
        ready.add(consumed.remove(index));
      } else if (status == Status.EXHAUSTED) {
        consumed.remove(index);
      }
    }
  }

  /**
   * Returns whether a deferred input may have the next key. It then opens as many as all earlier
   * calls did, so a short scan reads few sources, and a long one waits for few rounds of reads.
   */
  private boolean openDueInputs() {
    if (deferred.isEmpty()
        || (!ready.isEmpty()
            && direction.compare(ready.element().key, deferred.element().bound) < 0)) {
      return false;
    }
    do {
      consumed.add(deferred.remove().input);
    } while (!deferred.isEmpty() && consumed.size() < openedDeferredCount);
    openedDeferredCount += consumed.size();
    return true;
  }

  /** Returns the block that starts with the current key, if no other source has a key within it. */
  public @Nullable StoredBlock findExclusiveBlock() {
    StoredBlock block = consumed.size() == 1 ? consumed.get(0).source.peekBlock() : null;
    return block == null
            || (!ready.isEmpty() && ready.element().key.compare(block.lastKey()) <= 0)
            || (!deferred.isEmpty() && deferred.element().bound.compare(block.lastKey()) <= 0)
        ? null
        : block;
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
      Input input = consumed.get(index);
      byteCount += EntryCursor.HEADER_BYTES + input.key.getLength() + input.source.getInputBytes();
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
