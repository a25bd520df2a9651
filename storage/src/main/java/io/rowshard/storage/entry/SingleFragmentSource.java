package io.rowshard.storage.entry;

import io.rowshard.storage.entry.EntrySource.Status;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A version that needs no I/O, as one fragment. */
public final class SingleFragmentSource implements FragmentSource {
  private final Footprint footprint;
  private final FragmentOrigin origin;
  private final Slice fragment = new Slice();
  private @Nullable Supplier<Slice> version;

  /** Creates a source that calls {@code version} in its first {@link #next}, on that thread. */
  public SingleFragmentSource(Footprint footprint, FragmentOrigin origin, Supplier<Slice> version) {
    this.origin = origin;
    this.footprint = footprint;
    this.version = version;
  }

  /** Returns a source of {@code version}, which must not change. An empty slice is no version. */
  public static FragmentSource of(Slice version) {
    return new SingleFragmentSource(
        new Footprint(version.getLength(), version.getArray().length, 0),
        FragmentOrigin.of(version.getArray().length, () -> of(version)),
        () -> version);
  }

  @Override
  public FragmentOrigin getOrigin() {
    return origin;
  }

  @Override
  public Footprint getFootprint() {
    return footprint;
  }

  @Override
  public Status next() {
    fragment.wrap(version == null ? new Slice() : version.get());
    version = null;
    return fragment.isEmpty() ? Status.EXHAUSTED : Status.READY;
  }

  @Override
  public Slice getFragment() {
    return fragment;
  }
}
