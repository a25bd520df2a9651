package io.rowshard.cli.admin;

import io.rowshard.cli.data.ClientOptions;
import io.rowshard.cli.data.Output;
import io.rowshard.client.Admin;
import io.rowshard.client.RowshardClient;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import picocli.CommandLine.Mixin;

/** The flags and the connection of an administrative command. */
final class AdminOptions {
  /** For commands that wait while ranges open, flush or move. */
  static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);

  @Mixin Output output = new Output();
  @Mixin private ClientOptions clientOptions = new ClientOptions();

  <T> T query(Function<Admin, T> query) {
    try (RowshardClient client = clientOptions.connect()) {
      return query.apply(client.admin());
    }
  }

  /** Runs {@code change}, which may take long, and confirms it with {@code message}. */
  void apply(Consumer<Admin> change, String message) {
    query(Admin::getClusterStatus); // Reports an unreachable cluster within the short timeout.
    try (RowshardClient client = clientOptions.connect(LONG_TIMEOUT)) {
      change.accept(client.admin());
    }
    output.printResult(message, Map.of("result", message));
  }
}
