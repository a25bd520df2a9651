package io.rowshard.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Keeps the tables of {@code docs/reference/guarantees.md} from naming tests that no longer exist.
 */
class GuaranteesDocumentTest {
  private static final Path ROOT = Path.of("..");

  @Test
  void namesOnlyExistingTests() throws IOException {
    Set<String> existingNames = new HashSet<>();
    for (Path source : listSources(ROOT)) {
      String className = MoreFiles.getNameWithoutExtension(source);
      existingNames.add(className);
      findGroups("void (\\w+)\\(", source)
          .forEach(method -> existingNames.add(className + "." + method));
    }

    assertDocumentNamesOnly("`(\\w+Test(?:\\.\\w+)?)`", existingNames);
  }

  @Test
  void namesOnlyExistingScenariosBugsAndViolations() throws IOException {
    Set<String> existingNames = new HashSet<>();
    for (Path source : listSources(Path.of("src/main"))) {
      existingNames.addAll(findGroups("\\b([A-Z0-9_]+)\\b", source));
    }

    assertDocumentNamesOnly("`([A-Z0-9_]+)`", existingNames);
  }

  private static void assertDocumentNamesOnly(String regex, Set<String> existingNames)
      throws IOException {
    List<String> names = findGroups(regex, ROOT.resolve("docs/reference/guarantees.md"));
    assertThat(names).isNotEmpty();
    assertThat(names.stream().filter(name -> !existingNames.contains(name)))
        .as("names that do not exist")
        .isEmpty();
  }

  /** Returns the first group of each match in {@code file}. */
  private static List<String> findGroups(String regex, Path file) throws IOException {
    return Pattern.compile(regex)
        .matcher(Files.readString(file))
        .results()
        .map(match -> match.group(1))
        .toList();
  }

  private static List<Path> listSources(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(path -> path.toString().endsWith(".java")).toList();
    }
  }
}
