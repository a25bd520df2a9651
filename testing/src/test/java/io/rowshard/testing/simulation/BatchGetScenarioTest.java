package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.rowshard.client.Put;
import io.rowshard.client.ReadOptions;
import io.rowshard.client.Row;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.CellSelection;
import io.rowshard.protocol.proto.GetBatchRequest;
import io.rowshard.protocol.proto.GetRequest;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.rpc.RpcChannel;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A batched get costs one request per server, and returns every row whatever its size. */
final class BatchGetScenarioTest {
  private final Scenario scenario = new Scenario(1, Collections.nCopies(4, ""), 1L << 30);

  private List<Integer> readValueLengths(List<byte[]> keys) {
    List<Optional<Row>> rows =
        scenario.simulation.await(scenario.client.getAll(TABLE, keys, ReadOptions.DEFAULT));
    return rows.stream()
        .map(
            row ->
                row.stream()
                    .flatMap(found -> found.getValues().stream())
                    .mapToInt(value -> value.length)
                    .sum())
        .toList();
  }

  @Test
  void rangesOfOneServerShareOneRequest() {
    scenario.simulation.await(scenario.startSplit());
    Node target = scenario.findOtherServer();
    List<byte[]> keys = List.of(Scenario.KEY, toBytes("a"), toBytes("absent"), Scenario.KEY);
    for (byte[] key : keys.subList(0, 2)) {
      scenario.simulation.await(
          scenario.getAdmin().moveRange(TABLE, key, SimulatedCluster.getClientAddress(target)));
    }
    scenario.save(new Put(TABLE, toBytes("a")).add("value", new byte[2]));
    scenario.save(Scenario.createPut("abc"));
    long requestCount = scenario.client.getMetrics().getReadRequestCount();

    assertThat(readValueLengths(keys)).containsExactly(3, 2, 0, 3);

    assertThat(scenario.client.getMetrics().getReadRequestCount()).isEqualTo(requestCount + 1);
  }

  @Test
  void slowBatchIsSentOnce() {
    List<byte[]> keys = IntStream.range(0, 200).mapToObj(Ints::toByteArray).toList();
    byte[] value = new byte[16 << 10];
    for (byte[] key : keys) {
      scenario.simulation.getRandom().nextBytes(value);
      scenario.save(new Put(TABLE, key).add("value", value));
    }
    scenario.flushTable();
    scenario
        .cluster
        .getServers()
        .forEach(node -> node.getMachine().getDisk().setBandwidth(1 << 20));
    long requestCount = scenario.client.getMetrics().getReadRequestCount();

    assertThat(readValueLengths(keys)).containsOnly(value.length);

    assertThat(scenario.client.getMetrics().getReadRequestCount()).isEqualTo(requestCount + 1);
  }

  @Test
  void malformedSelectionIsAnInvalidArgument() {
    RangeRecord range = scenario.getRange();
    ByteString key = ByteString.copyFrom(Scenario.KEY);
    CellSelection selection =
        CellSelection.newBuilder().setColumns(ByteString.copyFrom(new byte[] {10, 5})).build();
    RpcChannel channel = scenario.openChannel(scenario.getOwner());
    long timeoutNanos = Scenario.DELIVERY_TIMEOUT.toNanos();
    GetRequest get =
        GetRequest.newBuilder()
            .setRangeId(range.getRangeId())
            .setEpoch(range.getEpoch())
            .setRowKey(key)
            .setSelection(selection)
            .build();
    GetBatchRequest batch =
        GetBatchRequest.newBuilder()
            .setSelection(selection)
            .addRanges(GetBatchRequest.RangeRows.newBuilder().addRowKeys(key))
            .build();

    for (var call :
        List.of(
            channel.call(Methods.GET, get, timeoutNanos),
            channel.call(Methods.GET_BATCH, batch, timeoutNanos))) {
      assertThatThrownBy(() -> scenario.simulation.await(call))
          .hasMessageContaining("invalid selection: columns is malformed");
    }
  }

  @Test
  void returnsPagedRowsAndMoreThanOneRequestOrResponseHolds() {
    List<byte[]> keys =
        IntStream.rangeClosed(0, Limits.MAX_BATCH_KEY_COUNT).mapToObj(Ints::toByteArray).toList();
    Integer[] expected = Collections.nCopies(keys.size(), 0).toArray(Integer[]::new);
    for (int index = 0; index < keys.size(); index += Limits.MAX_BATCH_KEY_COUNT / 32) {
      int valueBytes = index == 0 ? 3 << 20 : 100 << 10;
      scenario.save(
          new Put(TABLE, keys.get(index))
              .add("a", new byte[valueBytes])
              .add("b", new byte[valueBytes]));
      expected[index] = 2 * valueBytes;
    }

    assertThat(readValueLengths(keys)).isEqualTo(List.of(expected));
  }
}
