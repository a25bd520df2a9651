package io.rowshard.storage;

import io.rowshard.protocol.proto.CellSelection;
import io.rowshard.storage.entry.Projection;

/** A valid {@link CellSelection}, which is parsed once for any number of gets. */
public final class ParsedSelection {
  final Projection projection;

  /** Throws {@link IllegalArgumentException} if the column bounds do not ascend. */
  public ParsedSelection(CellSelection selection) {
    projection = Projection.parse(selection);
  }
}
