package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import io.rowshard.client.RowKeys;
import io.rowshard.protocol.Keys;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** How a key, a column name or a value is written in arguments, files and output. */
public enum ByteEncoding {
  /** UTF-8 without control characters other than tab and line breaks. */
  TEXT,
  HEX,
  BASE64;

  /**
   * Returns the bytes that {@code text} stands for; an error message starts with {@code subject}.
   */
  public byte[] parse(String subject, String text) {
    if (this == TEXT) {
      checkArgument(UTF_8.newEncoder().canEncode(text), "%s has an unpaired surrogate", subject);
      return text.getBytes(UTF_8);
    }
    try {
      return this == HEX ? HexFormat.of().parseHex(text) : Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "%s '%s' is not valid %s"
              .formatted(subject, abbreviate(text), name().toLowerCase(Locale.ROOT)),
          e);
    }
  }

  /** Like {@link #parse}, for a command line argument, which the JVM may have failed to decode. */
  public byte[] parseArgument(String subject, String argument) {
    checkArgument(
        argument.indexOf('\uFFFD') < 0,
        "%s is not valid in this locale's character set; set LC_ALL=C.UTF-8, or use the hex encoding",
        subject);
    return parse(subject, argument);
  }

  /**
   * Finds the first {@code separator} after the name that starts {@code argument}, or returns null.
   * In base64, that name may end with its padding.
   */
  @Nullable MatchResult findSeparator(String argument, Pattern separator) {
    Matcher matcher = separator.matcher(argument);
    if (!matcher.find()) {
      return null;
    }
    MatchResult first = matcher.toMatchResult();
    String padding = this == BASE64 ? "=".repeat(Math.floorMod(-first.start(), 4)) : "";
    if (!argument.startsWith(padding, first.start())) {
      return first;
    }
    if (matcher.region(first.start() + padding.length(), argument.length()).lookingAt()) {
      return matcher.toMatchResult();
    }
    return padding.length() == 1 ? first : null;
  }

  /** Returns {@code bytes} in this encoding, or null if it is {@link #TEXT} and they are not. */
  public @Nullable String format(byte[] bytes) {
    return switch (this) {
      case HEX -> HexFormat.of().formatHex(bytes);
      case BASE64 -> Base64.getEncoder().encodeToString(bytes);
      case TEXT -> isText(bytes) ? new String(bytes, UTF_8) : null;
    };
  }

  /** Formats {@code bytes} on one line that is safe for a terminal, escaping as {@code \xNN}. */
  public String formatForDisplay(byte[] bytes) {
    return this == TEXT ? Keys.formatForDisplay(bytes) : requireNonNull(format(bytes));
  }

  /** Returns a JSON string, or {@code {"base64": ...}} for bytes that are not text. */
  public Object toJson(byte[] bytes) {
    String text = format(bytes);
    return text != null ? text : Map.of("base64", Base64.getEncoder().encodeToString(bytes));
  }

  static String abbreviate(String text) {
    return RowKeys.abbreviate(text.getBytes(UTF_8));
  }

  private static boolean isText(byte[] bytes) {
    for (byte value : bytes) {
      if (value >= 0 && value < ' ' && value != '\t' && value != '\n' && value != '\r') {
        return false;
      }
    }
    return Utf8.isWellFormed(bytes);
  }
}
