package io.rowshard.testing.history;

import static io.rowshard.testing.history.LinearizabilityChecker.NEVER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rowshard.client.Append;
import io.rowshard.client.Delete;
import io.rowshard.client.Mutation;
import io.rowshard.testing.history.LinearizabilityChecker.Call;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class LinearizabilityCheckerTest {
  private static final byte[] KEY = {1};
  private static final Mutation DELETE = new Delete("table", KEY);

  @Test
  void concurrentWritesTakeAnyOrderUnlessOneClientIssuedThem() {
    Call first = createWrite(1, 5, "x", createAppend("a"));
    assertThat(
            isLinearizable(first, createWrite(2, 5, "y", createAppend("b")), createRead(6, "ba")))
        .isTrue();
    assertThat(
            isLinearizable(first, createWrite(2, 5, "x", createAppend("b")), createRead(6, "ba")))
        .isFalse();
  }

  @Test
  void savedWriteTakesEffectOnceBeforeLaterReads() {
    Call write = createWrite(1, 2, "x", createAppend("a"));
    assertThat(isLinearizable(write, createRead(3, "a"))).isTrue();
    assertThat(isLinearizable(write, createRead(3, ""))).isFalse();
    assertThat(isLinearizable(write, createRead(3, "aa"))).isFalse();
  }

  @Test
  void unknownWriteTakesEffectLateOrNeverButIsNotUndone() {
    Call write = createWrite(1, NEVER, "x", createAppend("a"));
    assertThat(isLinearizable(write, createRead(3, ""))).isTrue();
    assertThat(isLinearizable(write, createRead(3, ""), createRead(5, "a"))).isTrue();
    assertThat(isLinearizable(write, createRead(3, "a"), createRead(5, ""))).isFalse();
  }

  @Test
  void unknownWriteDoesNotFollowALaterWriteOfItsClient() {
    Call append = createWrite(2, 3, "x", createAppend("a"));
    assertThat(isLinearizable(createWrite(1, NEVER, "y", DELETE), append, createRead(4, "")))
        .isTrue();
    assertThat(isLinearizable(createWrite(1, NEVER, "x", DELETE), append, createRead(4, "")))
        .isFalse();
  }

  private static boolean isLinearizable(Call... calls) {
    return LinearizabilityChecker.isLinearizable(List.of(calls));
  }

  private static Mutation createAppend(String suffix) {
    return new Append("table", KEY).add("column", suffix.getBytes(UTF_8));
  }

  private static Call createWrite(
      long startNanos, long endNanos, String client, Mutation mutation) {
    return new Call(startNanos, endNanos, client, state -> state.applyMutation(mutation), "write");
  }

  private static Call createRead(long startNanos, String value) {
    RowModel seen =
        value.isEmpty()
            ? RowModel.EMPTY
            : new RowModel(
                Map.of(
                    "column",
                    new RowModel.Cell(ByteString.copyFromUtf8(value), RowModel.SERVER_MILLIS)));
    return new Call(
        startNanos, startNanos + 1, null, state -> state.equals(seen) ? state : null, "get");
  }
}
