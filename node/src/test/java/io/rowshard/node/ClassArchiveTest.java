package io.rowshard.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;

final class ClassArchiveTest {
  @TempDir Path directory;

  @Test
  void jvmMapsTheArchiveOfAListThatEndsInAPartialLine() throws Exception {
    String jar =
        Path.of(Logger.class.getProtectionDomain().getCodeSource().getLocation().toURI())
            .toString();
    Files.writeString(
        directory.resolve("node.classes"), "java/lang/Object\norg/slf4j/Logger\n@lambda-pro");

    new ClassArchive(directory.resolve("node").toString()).createArchive(jar);

    Process java =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xshare:on",
                "-XX:SharedArchiveFile=" + directory.resolve("node.jsa"),
                "-Xlog:class+load",
                "-cp",
                jar,
                Logger.class.getName())
            .redirectErrorStream(true)
            .start();
    assertThat(new String(java.getInputStream().readAllBytes(), UTF_8))
        .contains("org.slf4j.Logger source: shared objects file");
  }

  @Test
  void failedDumpLeavesNoArchive() throws Exception {
    Path recordedList = Files.writeString(directory.resolve("node.classes"), "@invalid\n");

    assertThatIOException()
        .isThrownBy(() -> new ClassArchive(directory.resolve("node").toString()).createArchive(""))
        .withMessageContaining("-Xshare:dump failed");

    assertThat(directory.toFile().listFiles()).containsExactly(recordedList.toFile());
  }
}
