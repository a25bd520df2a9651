package io.rowshard.testing.process;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "upgrade",
    description =
        "Upgrades half of a new local cluster under load, kills nodes, rolls back, upgrades all of it and finalizes. Exits with 1 after a failed request or a wrong answer.")
final class UpgradeCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "OLD", description = "An unpacked release or a checkout.")
  private Path oldInstallation = Path.of("");

  @Parameters(index = "1", paramLabel = "NEW", description = "The installation that replaces it.")
  private Path newInstallation = Path.of("");

  @Option(
      names = "--seed",
      description = "Chooses the requests. An even seed shrinks the log and the split size.")
  private long seed = 1;

  @Option(names = "--rate", description = "Requests per second.")
  private int requestsPerSecond = 3_000;

  @Option(names = "--new-client", description = "Runs the load with the client of NEW, not of OLD.")
  private boolean usesNewClient;

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    CheckCommand.checkPositive("--rate", requestsPerSecond);
    Path oldLauncher = prepareLauncher(oldInstallation);
    Path newLauncher = prepareLauncher(newInstallation);
    ClassLoader loader = createLoader(usesNewClient ? newInstallation : oldInstallation);
    Thread.currentThread().setContextClassLoader(loader);
    return clusterOptions.runScenario(
            "UPGRADE", directory -> runUpgrade(loader, directory, oldLauncher, newLauncher))
        ? 0
        : 1;
  }

  /** Returns the installation's launcher, whose first run builds a checkout. */
  private static Path prepareLauncher(Path installation) throws IOException, InterruptedException {
    Path launcher = installation.resolve("bin/rowshard").toAbsolutePath();
    checkArgument(Files.isExecutable(launcher), "%s has no executable bin/rowshard", installation);
    int exitCode =
        new ProcessBuilder(launcher.toString(), "--version").inheritIO().start().waitFor();
    checkArgument(exitCode == 0, "%s --version exited with %s", launcher, exitCode);
    return launcher;
  }

  /** Returns a loader that links the classes of this command with the installation's jars. */
  private static ClassLoader createLoader(Path installation) throws IOException {
    boolean isCheckout = Files.exists(installation.resolve("pom.xml"));
    List<URL> urls = new ArrayList<>();
    urls.add(UpgradeCommand.class.getProtectionDomain().getCodeSource().getLocation());
    for (Path jar :
        MoreFiles.listFiles(installation.resolve(isCheckout ? "target/launcher/lib" : "lib"))) {
      urls.add(jar.toUri().toURL());
    }
    return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
  }

  private Object runUpgrade(
      ClassLoader loader, Path directory, Path oldLauncher, Path newLauncher) {
    try {
      return loader
          .loadClass(RollingUpgrade.class.getName())
          .getMethod(
              "runUpgrade",
              Path.class,
              Path.class,
              Path.class,
              int.class,
              long.class,
              int.class,
              Map.class)
          .invoke(
              null,
              directory,
              oldLauncher,
              newLauncher,
              clusterOptions.getBasePort(),
              seed,
              requestsPerSecond,
              clusterOptions.getSettings());
    } catch (InvocationTargetException e) {
      Throwables.throwIfUnchecked(e.getTargetException());
      throw new AssertionError(e.getTargetException());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot call RollingUpgrade.runUpgrade", e);
    }
  }
}
