package io.rowshard.cli;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.rowshard.node.config.ConfigException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code rowshard classpath}. */
@Command(name = "classpath", description = "Prints the class path of the Java client and SLF4J.")
final class ClasspathCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    String directory = System.getProperty("rowshard.client.dir");
    if (directory == null) {
      throw new ConfigException("rowshard.client.dir is not set; run this through bin/rowshard");
    }
    try (Stream<Path> jars = Files.list(Path.of(directory))) {
      String classpath = jars.map(Path::toString).sorted().collect(joining(File.pathSeparator));
      requireNonNull(spec).commandLine().getOut().println(classpath);
    }
    return ExitCode.OK;
  }
}
