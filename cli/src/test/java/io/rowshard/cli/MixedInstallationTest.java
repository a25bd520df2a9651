package io.rowshard.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MixedInstallationTest {
  @Test
  void launcherRefusesTheJarsOfTwoReleases(@TempDir Path home) throws Exception {
    Path launcher = Files.createDirectory(home.resolve("bin")).resolve("rowshard");
    Files.copy(Path.of("../bin/rowshard"), launcher);
    Path libraryDirectory = Files.createDirectory(home.resolve("lib"));
    Files.createFile(libraryDirectory.resolve("rowshard-cli-0.1.0-SNAPSHOT.jar"));
    Files.createFile(libraryDirectory.resolve("rowshard-cli-0.2.0.jar"));

    Process process = new ProcessBuilder("bash", launcher.toString(), "--version").start();

    assertThat(process.getErrorStream()).asString(UTF_8).contains("jars of several releases");
    assertThat(process.waitFor()).isOne();
  }
}
