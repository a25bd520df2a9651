package io.rowshard.node.config;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.rowshard.runtime.DurableFiles;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A UTF-8 file of {@code key=value} lines and {@code #} comments, with no escape sequences. */
public final class ConfigFile {
  private static final Pattern TRAILING_COMMENT = Pattern.compile("\\s#");

  private ConfigFile() {}

  /** Returns the entries in key order. */
  public static Map<String, String> read(Path file) throws IOException {
    List<String> lines;
    try {
      lines = Files.readAllLines(file);
    } catch (CharacterCodingException e) {
      throw new ConfigException(file + " is not UTF-8 text");
    }
    Map<String, String> entries = new TreeMap<>();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).replace("\uFEFF", "").strip();
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      int separator = line.indexOf('=');
      if (separator <= 0) {
        throw new ConfigException(
            "%s:%d: expected key=value, but found '%s'".formatted(file, index + 1, line));
      }
      if (TRAILING_COMMENT.matcher(line).find()) {
        throw new ConfigException(
            "%s:%d: '%s' seems to end with a comment; move that to its own line, or pass a value that contains ' #' as a flag"
                .formatted(file, index + 1, line));
      }
      String key = line.substring(0, separator).strip();
      if (entries.put(key, line.substring(separator + 1).strip()) != null) {
        throw new ConfigException("%s:%d: %s is set twice".formatted(file, index + 1, key));
      }
    }
    return entries;
  }

  public static void write(Path file, Map<String, String> entries) throws IOException {
    String content =
        new TreeMap<>(entries)
            .entrySet().stream().map(entry -> entry + "\n").collect(Collectors.joining());
    Path temporary = file.resolveSibling(file.getFileName() + ".tmp");
    Files.writeString(temporary, content, CREATE, TRUNCATE_EXISTING, WRITE, DSYNC);
    Files.move(temporary, file, ATOMIC_MOVE);
    DurableFiles.syncPath(file.resolveSibling("."));
  }
}
