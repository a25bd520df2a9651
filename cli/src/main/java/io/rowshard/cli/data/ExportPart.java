package io.rowshard.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.hash.Hashing;
import io.rowshard.cli.data.KeyInterval.Bounds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The flags that divide an export among processes. A row's part depends only on its key and on the
 * flags, never on the table's current ranges, which can split or merge between the parts' starts.
 */
final class ExportPart {
  private static final Pattern SYNTAX = Pattern.compile("([0-9]{1,9})/([0-9]{1,9})");

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description = "Exports part I, from 1 to N, of N disjoint parts.")
  private @Nullable String part;

  @Option(
      names = "--ranges",
      paramLabel = "FILE",
      description =
          "The output of 'range list TABLE --json', the same for all parts. Each part then reads only its share, instead of reading all rows and filtering them.")
  private @Nullable Path rangesFile;

  private int partIndex;
  private int partCount = 1;

  /** Validates the flags, and returns the intervals within {@code bounds} that the part scans. */
  List<Bounds> selectIntervals(Bounds bounds, ByteEncoding keyEncoding) throws IOException {
    if (part == null) {
      checkArgument(rangesFile == null, "--ranges needs --part");
      return List.of(bounds);
    }
    Matcher matcher = SYNTAX.matcher(part);
    checkArgument(matcher.matches(), "--part=%s must have the form I/N, such as 1/8", part);
    partIndex = Integer.parseInt(matcher.group(1)) - 1;
    partCount = Integer.parseInt(matcher.group(2));
    checkArgument(partIndex >= 0 && partIndex < partCount, "--part=%s needs 1 <= I <= N", part);
    if (rangesFile == null) {
      return List.of(bounds);
    }
    // Adjacent ranges go to different parts, because the rows of one day are often adjacent.
    List<Bounds> intervals = bounds.splitAt(readStartKeys(rangesFile, keyEncoding));
    return IntStream.range(0, intervals.size())
        .filter(index -> index % partCount == partIndex)
        .mapToObj(intervals::get)
        .toList();
  }

  boolean isPartial() {
    return part != null;
  }

  /** Returns whether a row of the selected intervals belongs to the part. */
  boolean containsRow(byte[] key) {
    return partCount == 1
        || rangesFile != null
        || Math.floorMod(Hashing.murmur3_32_fixed().hashBytes(key).asInt(), partCount) == partIndex;
  }

  private static NavigableSet<byte[]> readStartKeys(Path file, ByteEncoding encoding)
      throws IOException {
    String error = "--ranges=" + file + " is not the output of 'range list TABLE --json'";
    JsonNode ranges;
    try {
      ranges =
          new ObjectMapper()
              .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
              .readTree(Files.readAllBytes(file));
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(error + ": " + e.getOriginalMessage(), e);
    }
    checkArgument(ranges.isArray() && !ranges.isEmpty(), error);
    NavigableSet<byte[]> startKeys = new TreeSet<>(Arrays::compareUnsigned);
    for (JsonNode range : ranges) {
      JsonNode key = range.path("start_key");
      JsonNode text = key.isObject() ? key.path("base64") : key;
      checkArgument(text.isTextual(), error);
      startKeys.add(
          (key.isObject() ? ByteEncoding.BASE64 : encoding)
              .parse("in --ranges=" + file + ", the start_key", text.asText()));
    }
    return startKeys;
  }
}
