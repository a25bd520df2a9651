package io.rowshard.benchmark;

import static java.util.Objects.requireNonNull;

import io.rowshard.benchmark.backend.Backend;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.ParentCommand;

@Command(name = "create", description = "Creates the tables, before a run on several machines.")
final class CreateCommand implements Runnable {
  @ParentCommand private @Nullable AbstractBenchCommand parent;
  @Mixin private final TableOptions tableOptions = new TableOptions();

  @Override
  public void run() {
    AbstractBenchCommand bench = requireNonNull(parent);
    try (Backend backend = bench.openBackend()) {
      bench.createTables(bench.resolveTables(tableOptions, backend), backend);
    }
  }
}
