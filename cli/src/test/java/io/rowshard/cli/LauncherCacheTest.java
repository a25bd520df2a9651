package io.rowshard.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cache of a node's JVM options in {@code bin/rowshard}. */
final class LauncherCacheTest {
  @TempDir Path directory;
  private final Map<String, String> environment = new HashMap<>();
  private Path release;
  private Path configFile;

  @BeforeEach
  void createInstallation() throws IOException {
    release = createRelease("release-1");
    configFile = Files.writeString(directory.resolve("node.conf"), "memory=1GiB\n");
    environment.put("JAVA_HOME", createFakeJdk("17").toString());
    environment.put("XDG_CACHE_HOME", directory.resolve("cache").toString());
  }

  @Test
  void optionsAreDerivedOnceForEachConfiguration() throws Exception {
    assertThat(startServer()).contains("deriving", "-Djdk=17");
    assertThat(startServer()).contains("-Djdk=17").doesNotContain("deriving");

    Files.writeString(configFile, "memory=2GiB\n");

    assertThat(startServer()).contains("deriving");
  }

  @Test
  void nodeReturnsFreedLargeBuffersToTheKernel() throws Exception {
    assertThat(startServer()).contains("mmap_threshold=1048576");
  }

  @Test
  void optionsFollowAWrapperScriptToAnotherJdk() throws Exception {
    writeScript(directory.resolve("wrapper/bin/java"), "exec \"$SELECTED_JDK/bin/java\" \"$@\"");
    environment.put("JAVA_HOME", directory.resolve("wrapper").toString());
    environment.put("SELECTED_JDK", directory.resolve("jdk-17").toString());
    assertThat(startServer()).contains("-Djdk=17");

    environment.put("SELECTED_JDK", createFakeJdk("25").toString());

    assertThat(startServer()).contains("-Djdk=25");
  }

  @Test
  void javaBehindASymbolicLinkUsesTheCache() throws Exception {
    Path links = Files.createDirectories(directory.resolve("links/bin"));
    Files.createSymbolicLink(links.resolve("java"), Path.of("../../jdk-17/bin/java"));
    environment.put("JAVA_HOME", directory.resolve("links").toString());
    startServer();

    assertThat(startServer()).contains("-Djdk=17").doesNotContain("deriving");
  }

  @Test
  void outputOfARemovedAgentDoesNotStayInTheCache() throws Exception {
    environment.put("JAVA_TOOL_OPTIONS", "-javaagent:agent.jar");
    startServer();

    environment.remove("JAVA_TOOL_OPTIONS");

    assertThat(startServer()).contains("-Djdk=17").doesNotContain("agent");
  }

  @Test
  void upgradeReplacesTheCacheOfTheEarlierRelease() throws Exception {
    startServer();

    release = createRelease("release-2");

    assertThat(startServer()).contains("deriving");
    try (Stream<Path> files = Files.walk(directory.resolve("cache"))) {
      assertThat(files.filter(Files::isRegularFile)).hasSize(1);
    }
  }

  @Test
  void nodeStartsWithoutAUsableCacheDirectory() throws Exception {
    environment.put("XDG_CACHE_HOME", configFile.toString());

    assertThat(startServer()).contains("-Djdk=17").doesNotContain("rowshard.class.archive");
  }

  @Test
  void logLinesOfTheJvmAreNotTakenForOptions() throws Exception {
    environment.put("JAVA_HOME", System.getProperty("java.home"));
    environment.put("JAVA_TOOL_OPTIONS", "-verbose:gc");
    writeConfigWithInvalidDataDirectory("512MiB");

    assertThat(startServer()).contains("Using G1", "error: ", configFile.toString());
  }

  @Test
  void logLinesOfTheJvmStayOutOfACommandsOutput() throws Exception {
    // The JVM logs a warning for this selection, which matches no tag set.
    ProcessBuilder builder =
        new ProcessBuilder(release.resolve("bin/rowshard").toString(), "--version");
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("ROWSHARD_JAVA_OPTIONS", "-Xlog:gc+jni+os+cds:stderr");

    Process process = builder.start();

    assertThat(process.inputReader().lines()).singleElement().asString().startsWith("rowshard");
    assertThat(process.errorReader().lines()).anyMatch(line -> line.contains("[warning]"));
    assertThat(process.waitFor()).isZero();
  }

  @Test
  void memoryAboveTheMachinesIsRefusedBeforeTheHeapIsAllocated() throws Exception {
    assumeTrue(
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
            < 1L << 40);
    environment.put("JAVA_HOME", System.getProperty("java.home"));
    writeConfigWithInvalidDataDirectory("1TiB");

    assertThat(startServer()).contains("memory=1048576MiB exceeds the");
  }

  /**
   * Only the node's own JVM opens data-dir. It is a file, so the node ends before it uses a port.
   */
  private void writeConfigWithInvalidDataDirectory(String memory) throws IOException {
    Files.writeString(
        configFile,
        """
        coordinators=127.0.0.1:8900,127.0.0.1:8910,127.0.0.1:8920
        memory=%s
        data-dir=%s
        """
            .formatted(memory, configFile));
  }

  /** Returns the standard output and standard error of the launcher. */
  private String startServer() throws IOException, InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(
                release.resolve("bin/rowshard").toString(), "server", "--config=" + configFile)
            .redirectErrorStream(true);
    builder.environment().putAll(environment);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    process.waitFor();
    return output;
  }

  /** Creates a release whose only jar refers to the class path of this test. */
  private Path createRelease(String name) throws IOException {
    Path home = directory.resolve(name);
    Files.copy(
        Path.of("../bin/rowshard"),
        Files.createDirectories(home.resolve("bin")).resolve("rowshard"),
        COPY_ATTRIBUTES);
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            Splitter.on(File.pathSeparator)
                .omitEmptyStrings()
                .splitToStream(System.getProperty("java.class.path"))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(joining(" ")));
    Path jar = Files.createDirectories(home.resolve("lib")).resolve("rowshard.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    return home;
  }

  /** Its {@code java} derives an option that names {@code version}, or prints its arguments. */
  private Path createFakeJdk(String version) throws IOException {
    Path home = directory.resolve("jdk-" + version);
    Files.createFile(Files.createDirectories(home.resolve("lib")).resolve("modules"));
    writeScript(
        home.resolve("bin/java"),
        """
        case "$JAVA_TOOL_OPTIONS" in *-javaagent*) echo "-- agent started" ;; esac
        case "$*" in
          *--print-java-options) echo deriving >&2; echo -Djdk=%s ;;
          *) echo "$@" "mmap_threshold=$MALLOC_MMAP_THRESHOLD_" ;;
        esac
        """
            .formatted(version));
    return home;
  }

  private static void writeScript(Path file, String body) throws IOException {
    Files.createDirectories(file.getParent());
    Files.writeString(file, "#!/bin/sh\n" + body);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
  }
}
