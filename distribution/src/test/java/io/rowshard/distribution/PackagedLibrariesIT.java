package io.rowshard.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.Release;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPath;
import javax.xml.xpath.XPathFactory;
import javax.xml.xpath.XPathNodes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.Logger;
import org.w3c.dom.Document;
import org.w3c.dom.Node;

/** Tests the jars and POMs that applications depend on. */
final class PackagedLibrariesIT {
  private static final String VERSION = System.getProperty("rowshard.version");
  private static final Path CLIENT_JAR =
      Path.of("../client-shaded/target/rowshard-client-" + VERSION + ".jar");
  private static final Path ADAPTER_JAR =
      Path.of("../hbase/target/rowshard-hbase-" + VERSION + ".jar");

  @Test
  void jarsHaveNoClassOfALibrary() throws IOException {
    assertThat(listClasses(CLIENT_JAR))
        .isNotEmpty()
        .allMatch(name -> name.startsWith("io.rowshard."));
    // Only an interface in HBase's own package can extend one that is package-private there.
    assertThat(listClasses(ADAPTER_JAR))
        .filteredOn(name -> !name.startsWith("io.rowshard.hbase."))
        .containsExactlyInAnyOrder(
            "org.apache.hadoop.hbase.client.PublicAsyncRegistry",
            "org.apache.hadoop.hbase.client.PublicConnectionRegistry");
  }

  @Test
  void nodeVersionNamesItsCommit() {
    assertThat(Release.VERSION).matches(Pattern.quote(VERSION) + "\\+([0-9a-f]{8,}|unknown)");
  }

  @Test
  void pomsExposeOnlySlf4j() throws Exception {
    assertThat(listTransitiveDependencies(CLIENT_JAR)).containsExactly("slf4j-api");
    assertThat(listTransitiveDependencies(ADAPTER_JAR)).containsExactly("rowshard-client");
  }

  @ParameterizedTest
  @ValueSource(strings = {"channel.epoll.Epoll", "handler.ssl.OpenSsl"})
  void nativeLibraryLoadsFromClientJar(String className) throws Exception {
    try (URLClassLoader loader = createClientLoader()) {
      Class<?> library = loader.loadClass("io.rowshard.shaded.io.netty." + className);
      assertThat(library.getMethod("unavailabilityCause").invoke(null)).isNull();
    }
  }

  @Test
  void clientInitializesWithoutMicrometer() throws Exception {
    try (URLClassLoader loader = createClientLoader()) {
      for (String name : listClasses(CLIENT_JAR)) {
        if (!name.startsWith("io.rowshard.shaded.") && !name.contains("MicrometerClientMetrics")) {
          assertThat(Class.forName(name, /* initialize= */ true, loader).getClassLoader())
              .isSameAs(loader);
        }
      }
    }
  }

  private static URLClassLoader createClientLoader() throws IOException {
    URL slf4jJar = Logger.class.getProtectionDomain().getCodeSource().getLocation();
    return new URLClassLoader(
        new URL[] {CLIENT_JAR.toUri().toURL(), slf4jJar}, ClassLoader.getPlatformClassLoader());
  }

  private static List<String> listClasses(Path jar) throws IOException {
    try (ZipFile file = new ZipFile(jar.toFile())) {
      return file.stream()
          .map(ZipEntry::getName)
          .filter(name -> name.endsWith(".class"))
          .map(name -> name.substring(0, name.lastIndexOf('.')).replace('/', '.'))
          .toList();
    }
  }

  /**
   * Returns the artifact IDs that an application inherits from the published POM of {@code jar}.
   */
  private static List<String> listTransitiveDependencies(Path jar) throws Exception {
    Document pom =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(jar.resolveSibling(".flattened-pom.xml").toFile());
    XPath xpath = XPathFactory.newInstance().newXPath();
    String query =
        "//parent/artifactId | //dependency[not(scope='provided' or optional='true')]/artifactId";
    List<String> artifactIds = new ArrayList<>();
    for (Node node : xpath.evaluateExpression(query, pom, XPathNodes.class)) {
      artifactIds.add(node.getTextContent());
    }
    return artifactIds;
  }
}
