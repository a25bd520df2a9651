package io.rowshard.storage.entry;

import io.rowshard.storage.entry.EntrySource.Status;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The cells of a source that are in the given columns. */
final class SelectedFragmentSource implements FragmentSource {
  private final FragmentSource source;
  private final ColumnSet columns;
  private final ByteBuilder selectedBytes = new ByteBuilder();
  private Slice fragment = new Slice();

  SelectedFragmentSource(FragmentSource source, ColumnSet columns) {
    this.source = source;
    this.columns = columns;
    source.restrictColumns(columns);
  }

  @Override
  public Footprint getFootprint() {
    return source.getFootprint();
  }

  @Override
  public Status next() throws IOException {
    Status status = source.next();
    if (status == Status.READY) {
      fragment = columns.copySelectedCells(source.getFragment(), selectedBytes.clear());
    }
    return status;
  }

  @Override
  public Slice getFragment() {
    return fragment;
  }

  @Override
  public @Nullable Slice getDeferredColumn() {
    Slice column = source.getDeferredColumn();
    return column != null && columns.contains(column) ? column : null;
  }

  @Override
  public CompletableFuture<Integer> fetch() {
    return source.fetch();
  }
}
