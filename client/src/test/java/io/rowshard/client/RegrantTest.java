package io.rowshard.client;

import static io.rowshard.client.ClientSimulation.createIncrement;
import static io.rowshard.client.ClientSimulation.encode;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.internal.ClientCore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An unknown write stays resolvable while its table exists, also without the table's routes. */
final class RegrantTest {
  private final ClientSimulation test = new ClientSimulation(1);
  private final ClientCore client = test.warmUp(test.connect());

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void resolveDecidesAfterARegrant(boolean isPending, boolean isSaved) {
    WriteException failure = revokeAfterUnknownWrite(isPending, isSaved);
    assertThat(test.await(client.resolve(failure))).isEqualTo(WriteStatus.UNKNOWN);

    test.cluster.deniedTables.clear();
    // The read restores the routes, and the write acknowledges the outcomes that it does not list.
    test.await(client.get("t", encode("b")));
    test.await(client.write(createIncrement("b")));

    assertThat(test.await(client.resolve(failure)))
        .isEqualTo(isSaved ? WriteStatus.SAVED : WriteStatus.NOT_APPLIED);
    assertThat(test.getCounter("a")).isEqualTo(isSaved ? 1 : 0);
  }

  @Test
  void newTableOfTheSameNameDecidesNothing() {
    WriteException failure = revokeAfterUnknownWrite(/* isPending= */ false, /* isSaved= */ true);

    test.cluster.dropTable("t");
    test.cluster.createTable("t");
    test.cluster.deniedTables.clear();

    assertThat(test.await(client.resolve(failure))).isEqualTo(WriteStatus.UNKNOWN);
  }

  private WriteException revokeAfterUnknownWrite(boolean isPending, boolean isSaved) {
    FakeServer server = test.getServer(0);
    server.dropsRequests = !isSaved;
    server.replyFilter = answers -> null;
    var write = client.write(createIncrement("a"));
    test.simulation.runUntil(
        () -> isPending ? client.getMetrics().getSentRowCount() > 0 : write.isDone());
    test.cluster.deniedTables.add("t");
    test.await(client.getAdmin().listTables());
    WriteException failure = test.awaitFailure(write);
    assertThat(failure.getStatus()).isEqualTo(WriteStatus.UNKNOWN);
    server.dropsRequests = false;
    server.replyFilter = answers -> answers;
    return failure;
  }
}
