package io.rowshard.hbase;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;

/** The released client jar has only the classes that the client uses, whereas tests see all. */
final class ClientJarTest {
  /** The compiler inlines the constants of {@code Limits}. */
  private static final Pattern IMPORT =
      Pattern.compile("import (io\\.rowshard\\.(?!protocol\\.Limits)[a-z.]+\\.[A-Z]\\w+)");

  @Test
  void clientJarHasEveryClassThatTheAdapterImports() throws IOException {
    List<Path> jars =
        listFiles("../client-shaded").stream()
            .filter(path -> path.toString().matches(".*/target/rowshard-client-[0-9.]+\\.jar"))
            .toList();
    assumeFalse(jars.isEmpty(), "the module client-shaded has not been packaged");
    StringBuilder sources = new StringBuilder();
    for (Path source : listFiles("src/main/java")) {
      sources.append(Files.readString(source));
    }

    try (ZipFile jar = new ZipFile(jars.get(jars.size() - 1).toFile())) {
      assertThat(IMPORT.matcher(sources).results().map(match -> match.group(1)))
          .filteredOn(name -> !name.startsWith("io.rowshard.hbase."))
          .isNotEmpty()
          .allMatch(name -> jar.getEntry(name.replace('.', '/') + ".class") != null);
    }
  }

  private static List<Path> listFiles(String directory) throws IOException {
    try (Stream<Path> paths = Files.walk(Path.of(directory))) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }
}
