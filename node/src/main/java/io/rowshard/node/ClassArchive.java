package io.rowshard.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;

import com.google.common.reflect.ClassPath;
import io.rowshard.node.config.NodeRole;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates the class-data archive with which {@code bin/rowshard} starts this node the next time. A
 * node without one only starts more slowly. See journal/design/runtime/cold-start.md.
 */
final class ClassArchive {
  private static final Logger LOG = LoggerFactory.getLogger(ClassArchive.class);

  /** By then the node has joined and served, and a restarted cluster has CPU to spare. */
  private static final Duration RECORDING_TIME = Duration.ofSeconds(30);

  /** The options on which the JVM that writes an archive and the one that maps it must agree. */
  private static final Pattern SHARED_OPTION =
      Pattern.compile("-Xmx.*|--enable-native-access=.*|-XX:[+-]Use(Comp\\w+|\\w+GC)");

  private final Path archiveFile;
  private final Path recordedListFile;
  private final Path copiedListFile;
  private final Path temporaryFile;

  /** The JVM records the classes that it loads in {@code pathPrefix + ".classes"}. */
  ClassArchive(String pathPrefix) {
    archiveFile = Path.of(pathPrefix + ".jsa");
    recordedListFile = Path.of(pathPrefix + ".classes");
    copiedListFile = Path.of(pathPrefix + ".classes.copy");
    temporaryFile = Path.of(pathPrefix + ".jsa.new");
  }

  /** Creates a missing archive, or deletes one that the JVM has rejected, on a daemon thread. */
  static void startMaintenance(NodeRole role) {
    Thread thread = new Thread(() -> maintainArchive(role), "class-archive");
    thread.setDaemon(true);
    thread.start();
  }

  private static void maintainArchive(NodeRole role) {
    String pathPrefix = System.getProperty("rowshard.class.archive");
    if (pathPrefix == null) {
      return;
    }
    ClassArchive archive = new ClassArchive(pathPrefix);
    try {
      if (!Files.exists(archive.archiveFile)) {
        loadClasses(role);
        Thread.sleep(RECORDING_TIME.toMillis());
        archive.createArchive(System.getProperty("java.class.path"));
      } else if (!System.getProperty("java.vm.info").contains("sharing")) {
        Files.delete(archive.archiveFile);
      }
    } catch (IOException | InterruptedException e) {
      LOG.warn(
          "Cannot update {}, so this node will start more slowly: {}",
          archive.archiveFile,
          e.toString());
    }
  }

  void createArchive(String classPath) throws IOException, InterruptedException {
    // The JVM may be writing the last line.
    String recorded = Files.readString(recordedListFile, ISO_8859_1);
    Files.writeString(
        copiedListFile, recorded.substring(0, recorded.lastIndexOf('\n') + 1), ISO_8859_1);
    try {
      Process dump =
          new ProcessBuilder(buildDumpCommand(classPath)).redirectErrorStream(true).start();
      String output = new String(dump.getInputStream().readAllBytes(), ISO_8859_1);
      if (dump.waitFor() != 0) {
        throw new IOException("java -Xshare:dump failed: " + output.strip());
      }
      try (FileChannel file = FileChannel.open(temporaryFile, READ)) {
        file.force(true);
      }
      Files.move(temporaryFile, archiveFile, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
      Files.deleteIfExists(copiedListFile);
    }
  }

  /**
   * Loads and verifies all of Rowshard's classes for {@code role}, without initializing them. They
   * are then recorded, and this process's first failover does not wait for them either.
   */
  private static void loadClasses(NodeRole role) throws IOException {
    Pattern namePattern =
        Pattern.compile(
            switch (role) {
              case SERVER -> "io.rowshard.(protocol|runtime|segment|server|storage)[.].*";
              case COORDINATOR -> "io.rowshard.(protocol|runtime|coordinator)[.].*";
            });
    for (ClassPath.ClassInfo type :
        ClassPath.from(ClassArchive.class.getClassLoader()).getAllClasses()) {
      if (namePattern.matcher(type.getName()).matches()) {
        var unused = type.load().getDeclaredConstructors(); // Reflection links the class.
      }
    }
  }

  private List<String> buildDumpCommand(String classPath) {
    // The dump takes about 10 s of CPU while the node serves.
    List<String> command = new ArrayList<>(List.of("nice"));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(SHARED_OPTION.asMatchPredicate())
        .forEach(command::add);
    command.addAll(
        List.of(
            "-Xshare:dump",
            "-Xlog:cds*=error",
            "-XX:SharedClassListFile=" + copiedListFile,
            "-XX:SharedArchiveFile=" + temporaryFile,
            "-cp",
            classPath));
    return command;
  }
}
