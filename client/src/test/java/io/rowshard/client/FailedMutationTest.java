package io.rowshard.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.write.MutationEncoder;
import io.rowshard.protocol.client.WriteOutcome;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A failure holds the mutation as it was written, although the caller reuses its arrays. */
final class FailedMutationTest {
  private final ClientSimulation test = new ClientSimulation(1);
  private final ClientCore client = test.connect();

  static List<Function<byte[], Mutation>> createFactories() {
    return List.of(
        array -> new Put("t", array).add(array, array),
        array -> new Put("t", array).add(array, 7, array).add("z", array),
        array -> new Put("t", array).add(array, array).add(array, 7, array),
        array ->
            new Put("t", array)
                .add(array, array)
                .add("z", 8, array)
                .timestamp(7)
                .condition(Condition.isLess(array, array)),
        array -> new Delete("t", array).add(array),
        array -> new Delete("t", array).add(array).addRange(array, array).exactTimestamp(7),
        array -> new Increment("t", array).add(array, 1).idempotencyKey(array),
        array -> new Increment("t", array).add(array, 1).idempotencyKey(array, 7).returnCells(),
        array -> new Append("t", array).add(array, array).idempotencyKey(array, 7),
        array ->
            new RowMutations("t", array)
                .add(new Delete("t", array).maxTimestamp(7))
                .add(new Append("t", array).add(array, array).returnCells())
                .idempotencyKey(array));
  }

  @ParameterizedTest
  @MethodSource("createFactories")
  void failureFromAServerHoldsACopy(Function<byte[], Mutation> factory) {
    test.getServer(0).refusal = WriteOutcome.DENIED;
    assertFailureHoldsCopy(factory);
  }

  @ParameterizedTest
  @MethodSource("createFactories")
  void failureOnTheCallingThreadHoldsACopy(Function<byte[], Mutation> factory) {
    test.await(client.close(Duration.ZERO));
    assertFailureHoldsCopy(factory);
  }

  @Test
  void failureOfAnOversizedMutationCopiesEachArrayOnce() {
    byte[] key = {'a'};
    byte[] value = new byte[1 << 20];
    Put put = new Put("t", key);
    for (int index = 0; index < 20; index++) {
      put.add("column-" + index, value);
    }

    Mutation failed = test.awaitFailure(client.write(put)).getMutation();
    key[0] = 'b';

    assertThat(failed.getRowKey()).containsExactly('a');
    assertThat(failed.getValue(0)).isNotSameAs(value).isSameAs(failed.getValue(19));
  }

  private void assertFailureHoldsCopy(Function<byte[], Mutation> factory) {
    byte[] array = {'a'};
    Mutation original = factory.apply(array);
    byte[] expectedEncoding = MutationEncoder.encode(original).getEncoding();

    var write = client.write(original);
    array[0] = 'b';
    WriteException failure = test.awaitFailure(write);
    Mutation failed = failure.getMutation();
    array[0] = 'c';

    assertThat(MutationEncoder.encode(failed).getEncoding()).isEqualTo(expectedEncoding);
    assertThat(failure).hasMessageContaining(factory.apply(new byte[] {'a'}).toString());
    assertThat(failed)
        .hasSameClassAs(original)
        .isEqualTo(original)
        .hasSameHashCodeAs(original)
        .isNotEqualTo(factory.apply(new byte[] {'a'}));
  }
}
