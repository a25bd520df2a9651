package io.rowshard.server.range;

import com.google.protobuf.ByteString;

/** Why an owner gives up a range. */
public sealed interface Release {
  /** The coordinator assigns it again. */
  record Move() implements Release {}

  /** Two ranges replace it. {@code isAutomatic} unless a user asked for that. */
  record Split(ByteString key, boolean isAutomatic) implements Release {}

  /** One range replaces both. The update of {@code lower} commits the release of both. */
  record Merge(Range lower, Range upper) implements Release {}
}
