package io.rowshard.client;

import static io.rowshard.client.ClientSimulation.createIncrement;
import static io.rowshard.client.RowWriterTest.listFailedMutations;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A failure listener takes only the failures of its own writes. A write of the empty key fails on
 * the calling thread, so these tests need no server.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ListenerFlushTest {
  private final Mutation failing = createIncrement("");
  private Consumer<WriteException> listener;
  private boolean isStackExhausted = true;
  private boolean wasLoggedInExhaustedStack;
  private final RowshardClient client =
      RowshardClient.connect(
          ClientConfig.builder()
              .bootstrapServers("127.0.0.1:1")
              .failureListener(failure -> listener.accept(failure))
              .build());
  private final RowWriter writer = client.createWriter();

  static List<BiConsumer<RowshardClient, RowWriter>> listListenerCalls() {
    return List.of(
        (client, writer) -> writer.flush(),
        (client, writer) -> writer.close(),
        (client, writer) -> client.close(),
        (client, writer) -> {
          FlushException report =
              (FlushException) catchThrowable(writer.flushAsync()::join).getCause();
          writer.dismissFailures(report);
          throw report;
        });
  }

  @ParameterizedTest
  @MethodSource("listListenerCalls")
  void closeThrowsAFailureThatOnlyTheListenerHasSeen(BiConsumer<RowshardClient, RowWriter> call) {
    var listenerReport = new CompletableFuture<List<Mutation>>();
    listener =
        failure -> listenerReport.complete(listFailedMutations(() -> call.accept(client, writer)));

    var unused = writer.write(failing);

    assertThat(listenerReport).isCompletedWithValue(List.of(failing));
    assertThat(listFailedMutations(client::close)).containsExactly(failing);
  }

  @Test
  void listenerTakesTheFailuresOfItsOwnWrites() {
    Mutation deadLetter = createIncrement("");
    var listenerReport = new CompletableFuture<List<Mutation>>();
    listener =
        failure -> {
          if (failing.equals(failure.getMutation())) {
            var unused = writer.write(deadLetter);
            listenerReport.complete(listFailedMutations(writer::flush));
          }
        };

    var unused = writer.write(failing);

    assertThat(listenerReport).isCompletedWithValue(List.of(failing, deadLetter));
    assertThat(listFailedMutations(client::close)).containsExactly(failing);
  }

  /** A real overflow could make a class of this process unusable. */
  @Test
  void flushThrowsAFailureAfterItsListenerHasExhaustedTheStack() {
    Mutation nested = createIncrement("");
    listener =
        failure -> {
          if (nested.equals(failure.getMutation())) {
            throw new ScriptedOverflow();
          }
          try {
            var unused = client.write(nested);
          } finally {
            isStackExhausted = false;
          }
        };

    var unused = client.write(failing);

    assertThat(listFailedMutations(client::flush)).containsExactly(failing, nested);
    assertThat(wasLoggedInExhaustedStack).isFalse();
    assertThat(listFailedMutations(client::close)).isEmpty();
  }

  @SuppressWarnings("serial") // It is never serialized.
  private final class ScriptedOverflow extends StackOverflowError {
    @Override
    public String getMessage() {
      if (isStackExhausted) {
        wasLoggedInExhaustedStack = true;
        throw new StackOverflowError("scripted overflow in the logger");
      }
      return "scripted overflow in the listener";
    }
  }
}
