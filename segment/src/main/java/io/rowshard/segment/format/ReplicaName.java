package io.rowshard.segment.format;

import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name of a replica's file, {@code fileId-tag.kind}. A listing of the directory is thus a
 * complete index, and a rename changes a file's identity atomically.
 */
public record ReplicaName(long fileId, long tag, Kind kind) {
  private static final Pattern PATTERN =
      Pattern.compile("([0-9a-f]{16})-([0-9a-f]{16})\\.(log|free|run|partial|corrupt|recycled)");

  public enum Kind {
    /** A log replica. The tag is the random salt of its checksums. */
    LOG,
    /** A deleted log replica whose blocks wait to be reused. */
    FREE,
    /** A complete run replica. The tag is its count of blocks. */
    RUN,
    /** A run replica that is being written. */
    PARTIAL,
    /** An empty marker file: a read of the run replica with the same ID and tag has failed. */
    CORRUPT,
    /**
     * The file of the deleted run with this ID, which a new run overwrites. The tag is random. Its
     * {@link RunDescriptor} tells whether it holds that new run.
     */
    RECYCLED
  }

  /** Returns null for a name that belongs to another module. */
  public static @Nullable ReplicaName parse(String name) {
    Matcher matcher = PATTERN.matcher(name);
    if (!matcher.matches()) {
      return null;
    }
    return new ReplicaName(
        HexFormat.fromHexDigitsToLong(matcher.group(1)),
        HexFormat.fromHexDigitsToLong(matcher.group(2)),
        Kind.valueOf(matcher.group(3).toUpperCase(Locale.ROOT)));
  }

  /** Returns a file ID as it appears in file names and messages. */
  public static String formatId(long fileId) {
    return HexFormat.of().toHexDigits(fileId);
  }

  public ReplicaName withKind(Kind newKind) {
    return new ReplicaName(fileId, tag, newKind);
  }

  @Override
  public String toString() {
    return formatId(fileId) + "-" + formatId(tag) + "." + kind.name().toLowerCase(Locale.ROOT);
  }
}
