package io.rowshard.client;

import static io.rowshard.client.ClientSimulation.createIncrement;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.FailureOwner;
import io.rowshard.client.internal.write.PendingWrite;
import io.rowshard.protocol.client.WriteOutcome;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * What flushes and acknowledgements wait for, while the server of the keys from "a" loses its
 * replies.
 */
final class FlushWaitTest {
  private final ClientSimulation test = new ClientSimulation(2);
  private final ClientCore client = test.warmUp(test.connect());
  private final FailureOwner writer = client.getFailureLog().createWriterOwner(this);
  private final FailureOwner otherWriter = client.getFailureLog().createWriterOwner(this);

  FlushWaitTest() {
    test.getServer(0).replyFilter = answers -> null;
  }

  @Test
  void flushOfADuplicateWaitsForNoOlderWriteOfAnotherWriter() {
    Mutation copy = createFailedMutation("b", 1);
    var stalled = writeRow(otherWriter, createIncrement("a"));
    var unusedRepetition = writeRow(writer, copy);
    var duplicate = writeRow(writer, copy);

    assertThat(test.measureWait(client.flush(writer))).isLessThan(ofMillis(100));
    assertThat(duplicate).isCompleted();
    assertThat(stalled).isNotDone();
  }

  @Test
  void flushWaitsForNoLaterDuplicate() {
    Mutation copy = createFailedMutation("a", 0);
    var unusedRepetition = writeRow(otherWriter, copy);
    var unusedWrite = writeRow(writer, createIncrement("b"));
    var flush = client.flush(writer);
    var duplicate = writeRow(writer, copy);

    assertThat(test.measureWait(flush)).isLessThan(ofMillis(100));
    assertThat(duplicate).isNotDone();
  }

  @Test
  void flushAndAcknowledgementsWaitForNoResolve() {
    var resolve = startStalledResolve();
    var unused = client.write(createIncrement("b"));

    assertThat(test.measureWait(client.flush())).isLessThan(ofMillis(100));
    test.simulation.runFor(ofSeconds(3));
    assertThat(test.getServer(1).acknowledgementCount).isOne();
    assertThat(resolve).isNotDone();
  }

  @Test
  void acknowledgementSkipsAStalledWriteAndKeepsItsOutcome() {
    var stalled = client.write(createIncrement("a"));
    for (int index = 0; index < 100; index++) {
      test.await(client.write(createIncrement("b".repeat(4_000))));
    }
    test.simulation.runFor(ofSeconds(1));

    assertThat(stalled).isNotDone();
    assertThat(test.getServer(1).acknowledgementCount).isOne();
    assertThat(test.getServer(1).lastAcknowledgement.getAcknowledgedBelow()).isGreaterThan(60);
    assertThat(test.getServer(1).lastAcknowledgement.getUnknownSequencesList()).containsExactly(1L);
  }

  @Test
  void closeWaitsForAResolve() {
    var resolve = startStalledResolve();
    var close = client.close(ofSeconds(30));
    test.getServer(0).replyFilter = answers -> answers;

    test.measureWait(close);

    assertThat(resolve).isCompletedWithValue(WriteStatus.SAVED);
  }

  private CompletableFuture<WriteStatus> startStalledResolve() {
    var resolve = client.resolve(test.awaitFailure(writeRow(writer, createIncrement("a"))));
    test.simulation.runFor(ofMillis(100));
    return resolve;
  }

  private Mutation createFailedMutation(String key, int serverIndex) {
    FakeServer server = test.getServer(serverIndex);
    var replyFilter = server.replyFilter;
    server.replyFilter = answers -> answers;
    server.refusal = WriteOutcome.DENIED;
    WriteException failure = test.awaitFailure(writeRow(otherWriter, createIncrement(key)));
    server.refusal = null;
    server.replyFilter = replyFilter;
    return failure.getMutation();
  }

  private CompletableFuture<WriteResult> writeRow(FailureOwner owner, Mutation mutation) {
    return client.addWrite(owner, mutation, /* mayExceedCapacity= */ true, PendingWrite.NO_EXPIRY);
  }
}
