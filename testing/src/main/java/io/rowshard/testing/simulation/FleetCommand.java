package io.rowshard.testing.simulation;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a {@link FleetSimulation} and prints a Markdown table of its phases. */
@Command(
    name = "fleet",
    description = "Counts each node's traffic in a large cluster. The defaults need an 8 GB heap.",
    showDefaultValues = true,
    sortOptions = false)
final class FleetCommand implements Runnable {
  @Option(names = "--servers", description = "The number of servers, in ten racks.")
  private int serverCount = 300;

  @Option(names = "--ranges", description = "The number of ranges in all tables together.")
  private int rangeCount = 60_000;

  @Option(names = "--tables", description = "The number of tables. Each client writes to one.")
  private int tableCount = 3;

  @Option(names = "--clients", description = "The number of clients.")
  private int clientCount = 4_000;

  @Option(names = "--seed", description = "The seed.")
  private long seed = 1;

  @Option(names = "--trace", description = "Prints the nodes' logs, in virtual time.")
  private boolean isTracing;

  @Override
  public void run() {
    SimulateCommand.configureLogging(isTracing);
    FleetSimulation.Shape shape =
        new FleetSimulation.Shape(serverCount, rangeCount, tableCount, clientCount);
    System.out.println(FleetPhase.TABLE_HEADER);
    FleetSimulation fleet =
        new FleetSimulation(shape, seed, phase -> System.out.println(phase.formatRow()));
    fleet.run();
    System.out.printf("%nmetadata_bytes=%d%n", fleet.getMetadataBytes());
  }
}
