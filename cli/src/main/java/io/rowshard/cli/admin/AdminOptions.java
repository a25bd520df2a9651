package io.rowshard.cli.admin;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.cli.data.ClientOptions;
import io.rowshard.cli.data.Output;
import io.rowshard.client.Admin;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.RowshardException;
import io.rowshard.protocol.proto.ElectionRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import picocli.CommandLine.Mixin;

/** The flags and the connection of an administrative command. */
final class AdminOptions {
  /** For commands that wait while ranges open, flush or move. */
  static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);

  private static final Duration ELECTION_ATTEMPT_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_ELECTION_ATTEMPT_COUNT = 6;

  @Mixin Output output = new Output();
  @Mixin private ClientOptions clientOptions = new ClientOptions();

  <T> T query(Function<Admin, T> query) {
    try (RowshardClient client = clientOptions.connect()) {
      return query.apply(client.admin());
    }
  }

  /**
   * Returns why the coordinators have no quorum, if that explains {@code failure}, or rethrows it.
   */
  QuorumReport explainFailure(RowshardException failure) throws IOException {
    if (failure.getCode() != ErrorCode.TIMEOUT) {
      throw failure;
    }
    return QuorumReport.fetchReport(clientOptions, ElectionRequest.getDefaultInstance())
        .orElseThrow(() -> failure);
  }

  /**
   * Tells the coordinators not to wait for the lost servers of {@code request}, until the cluster
   * answers. The winner of an election may wait for the same servers again, as witnesses.
   *
   * @param reportValidator receives each report of a remaining wait, and may throw to end the call
   */
  void excludeFromElection(ElectionRequest request, Consumer<QuorumReport> reportValidator)
      throws IOException {
    for (int attempt = 1; ; attempt++) {
      QuorumReport.fetchReport(clientOptions, request).ifPresent(reportValidator);
      try (RowshardClient client = clientOptions.connectWithTimeout(ELECTION_ATTEMPT_TIMEOUT)) {
        client.admin().getClusterStatus();
        return;
      } catch (RowshardException e) {
        if (e.getCode() != ErrorCode.TIMEOUT || attempt == MAX_ELECTION_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  /** Runs {@code change}, which may take long, and confirms it with {@code message}. */
  void apply(Consumer<Admin> change, String message) {
    runChange(
        admin -> {
          change.accept(admin);
          return message;
        });
    output.printResult(message, Map.of("result", message));
  }

  /** Runs {@code change}, which may take long, and returns its result. */
  @CanIgnoreReturnValue
  <T> T runChange(Function<Admin, T> change) {
    try {
      query(Admin::getClusterStatus); // Reports an unreachable cluster within the short timeout.
    } catch (RowshardException e) {
      // The change will be refused too, and the audit log must name it.
      if (e.getCode() != ErrorCode.PERMISSION_DENIED) {
        throw e;
      }
    }
    try (RowshardClient client = clientOptions.connect(LONG_TIMEOUT)) {
      return change.apply(client.admin());
    }
  }
}
