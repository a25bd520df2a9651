package io.rowshard.client.internal.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Append;
import io.rowshard.client.Delete;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.internal.write.MutationEncoder;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class RowDecoderTest {
  private static final byte[] KEY = {1, 2};
  private static final byte[] VALUE = {3, 4, 5};

  static Stream<Mutation> createMutations() {
    return Stream.of(
        new Put("t", KEY).add("a", VALUE).add("b", new byte[0]),
        new Delete("t", KEY),
        new Delete("t", KEY).add("a"),
        new Increment("t", KEY).add("a", -7).add("b", Long.MAX_VALUE),
        new Increment("t", KEY).add("a", 1).idempotencyKey(VALUE),
        new Append("t", KEY).add("a", VALUE),
        new Append("t", KEY).add("a", VALUE).idempotencyKey(KEY));
  }

  @ParameterizedTest
  @MethodSource("createMutations")
  void decodedMutationEqualsTheOriginal(Mutation original) {
    Mutation decoded =
        RowDecoder.decodeMutation("t", MutationEncoder.encode(original).getEncoding());

    assertThat(decoded)
        .hasSameClassAs(original)
        .usingRecursiveComparison()
        .ignoringFields("identity")
        .isEqualTo(original);
  }
}
