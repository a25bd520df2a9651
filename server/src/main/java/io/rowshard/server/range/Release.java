package io.rowshard.server.range;

import com.google.protobuf.ByteString;
import java.util.List;

/** Why an owner releases a range. */
public sealed interface Release {
  /** The coordinator assigns it again. */
  record Move() implements Release {}

  /**
   * One more range than there are {@code keys} replaces it.
   *
   * @param partRowsPerSecond each part's demand, or empty if the parts stay on this server
   * @param isAutomatic false if a user asked for the split
   */
  record Split(List<ByteString> keys, List<Float> partRowsPerSecond, boolean isAutomatic)
      implements Release {
    public Split(ByteString key, boolean isAutomatic) {
      this(List.of(key), List.of(), isAutomatic);
    }

    public Split withoutRates() {
      return new Split(keys, List.of(), isAutomatic);
    }
  }

  /** One range replaces both. The update of {@code lower} commits the release of both. */
  record Merge(Range lower, Range upper) implements Release {}
}
