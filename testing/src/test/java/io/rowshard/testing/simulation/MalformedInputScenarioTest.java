package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.client.Put;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.client.CellCursor;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.client.WriteRequest;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.FlushRangesRequest;
import io.rowshard.protocol.proto.GetMapRequest;
import io.rowshard.protocol.proto.GetRequest;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.ScanRequest;
import io.rowshard.protocol.rpc.Method;
import io.rowshard.protocol.rpc.RpcChannel;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Random requests stop no node: an unexpected exception would fail the simulation. */
@ForEachSeed
final class MalformedInputScenarioTest {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final List<Long> NUMBERS =
      List.of(
          0L,
          1L,
          1L,
          2L,
          3L,
          -1L,
          1_000L,
          (long) Integer.MAX_VALUE,
          (long) Integer.MIN_VALUE,
          Long.MAX_VALUE,
          Long.MIN_VALUE);
  private static final List<String> TEXTS =
      List.of("", "a", "m", "row", TABLE, "server-1:7400", "x".repeat(5_000));

  private final Scenario scenario;
  private final Random random = new Random(1);

  MalformedInputScenarioTest(long seed) {
    scenario = new Scenario(seed);
  }

  @Test
  void corruptedWritesLeaveTheRangeRecoverable() {
    for (int round = 0; round < 4; round++) {
      int successCount = sendRequests(Methods.WRITE, 2_000, this::createCorruptedWrite);
      assertThat(successCount).isBetween(500, 1_900);
      if (round % 2 == 0) {
        scenario.flushTable();
      }
      scenario.crashOwner();
    }
    scenario.save(new Put(TABLE, KEY).add("value", toBytes("last")));
    assertThat(scenario.readText("value")).isEqualTo("last");
  }

  @Test
  void readsWithExtremeFieldsAreAnswered() {
    scenario.flushTable();
    scenario.save(new Put(TABLE, toBytes("b")).add("value", toBytes("second")));
    RangeRecord range = scenario.getRange();
    assertThat(
            sendRequests(
                Methods.GET,
                100,
                () ->
                    fillFields(GetRequest.newBuilder())
                        .setRangeId(range.getRangeId())
                        .setEpoch(range.getEpoch())
                        .build()))
        .isPositive();
    assertThat(
            sendRequests(
                Methods.SCAN,
                2_000,
                () ->
                    fillFields(ScanRequest.newBuilder())
                        .setRangeId(range.getRangeId())
                        .setEpoch(range.getEpoch())
                        .build()))
        .isPositive();
    assertThat(
            sendRequests(
                Methods.GET_MAP, 100, () -> fillFields(GetMapRequest.newBuilder()).build()))
        .isPositive();
    assertThat(
            sendRequests(
                Methods.FLUSH_RANGES,
                100,
                () -> fillFields(FlushRangesRequest.newBuilder()).build()))
        .isPositive();
    assertThat(scenario.readText("value")).isEqualTo("first");
  }

  @Test
  void commandsWithExtremeFieldsAreAnswered() {
    RpcChannel channel = scenario.openChannel(scenario.getOwner());
    assertThat(
            sendRequests(
                channel, Methods.ADMIN, 2_000, () -> fillFields(AdminRequest.newBuilder()).build()))
        .isPositive();
    scenario.simulation.runFor(Duration.ofSeconds(10));
    scenario.simulation.await(scenario.getAdmin().createTable("new", List.of()));
    scenario.save(new Put("new", KEY).add("value", KEY));
  }

  private <Q, R> int sendRequests(Method<Q, R> method, int count, Supplier<Q> requests) {
    return sendRequests(scenario.openChannel(scenario.getOwner()), method, count, requests);
  }

  /** Returns the number of calls that succeeded. */
  private <Q, R> int sendRequests(
      RpcChannel channel, Method<Q, R> method, int count, Supplier<Q> requests) {
    int successCount = 0;
    for (int index = 0; index < count; index++) {
      successCount +=
          scenario.simulation.await(
              channel
                  .call(method, requests.get(), TIMEOUT_NANOS)
                  .handle((response, failure) -> failure == null ? 1 : 0));
    }
    return successCount;
  }

  private ByteBuf createCorruptedWrite() {
    ByteBuf request = Unpooled.buffer();
    WriteRequest.writeHeader(request, 0, 1, random.nextInt(1_000));
    int unknownCount = random.nextInt(2);
    int mutationCount = 1 + random.nextInt(3);
    WriteRequest.writeBatchHeader(
        request,
        scenario.getRange().getRangeId(),
        scenario.getRange().getEpoch(),
        unknownCount,
        mutationCount);
    if (unknownCount > 0) {
      request.writeLong(choose(NUMBERS));
    }
    long sequence = random.nextInt(10);
    for (int index = 0; index < mutationCount; index++) {
      writeMutation(request, ++sequence);
    }
    for (int remaining = random.nextInt(3); remaining > 0; remaining--) {
      request.setByte(
          random.nextInt(request.writerIndex()), choose(List.of(0, 1, 2, 127, 128, 255)));
    }
    return request;
  }

  private void writeMutation(ByteBuf request, long sequence) {
    MutationType type = choose(List.of(MutationType.values()));
    int valueLength = choose(List.of(0, 8, 8, 16));
    ByteBuf cells = Unpooled.buffer();
    for (int nameLength = random.nextInt(3); nameLength < 3; nameLength++) {
      CellCursor.writeHeader(cells, nameLength, valueLength).writeZero(nameLength + valueLength);
    }
    long deadlineMillis =
        requireNonNull(scenario.clientMachine.findProcess()).getWallClockMillis() + 30_000;
    MutationView.writePrefix(
        request,
        type,
        sequence,
        deadlineMillis,
        toBytes("key" + random.nextInt(5)),
        new byte[random.nextInt(2)],
        cells.readableBytes());
    request.writeBytes(cells);
  }

  private <B extends Message.Builder> B fillFields(B builder) {
    List<FieldDescriptor> fields = builder.getDescriptorForType().getFields();
    boolean isChoice = !builder.getDescriptorForType().getRealOneofs().isEmpty();
    for (FieldDescriptor field : isChoice ? List.of(choose(fields)) : fields) {
      if (field.isRepeated()) {
        builder.addRepeatedField(field, createValue(builder, field));
      } else {
        builder.setField(field, createValue(builder, field));
      }
    }
    return builder;
  }

  private Object createValue(Message.Builder parent, FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case INT -> choose(NUMBERS).intValue();
      case LONG -> choose(NUMBERS);
      case FLOAT -> Float.NaN;
      case DOUBLE -> Double.NaN;
      case BOOLEAN -> random.nextBoolean();
      case STRING -> choose(TEXTS);
      case BYTE_STRING -> ByteString.copyFromUtf8(choose(TEXTS));
      case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown(random.nextInt(6));
      case MESSAGE -> fillFields(parent.newBuilderForField(field)).build();
    };
  }

  private <T> T choose(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
