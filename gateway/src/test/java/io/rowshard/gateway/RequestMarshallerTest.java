package io.rowshard.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.Status;
import io.rowshard.gateway.RequestMarshaller.Request;
import io.rowshard.gateway.v1.Cell;
import io.rowshard.gateway.v1.Condition;
import io.rowshard.gateway.v1.Delete;
import io.rowshard.gateway.v1.Mutation;
import io.rowshard.gateway.v1.Put;
import io.rowshard.gateway.v1.WriteRequest;
import java.io.ByteArrayInputStream;
import java.util.Collections;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class RequestMarshallerTest {
  private static final int CAPACITY_BYTES = 1 << 20;

  private final MemoryBudget budget = new MemoryBudget(CAPACITY_BYTES);
  private final RequestMarshaller<WriteRequest> marshaller =
      new RequestMarshaller<>(WriteRequest.getDefaultInstance(), WriteRequest.parser(), budget);

  @Test
  void corruptedRequestsAreInvalidArgumentsAndRetainNoMemory() {
    Random random = new Random(1);
    int convertedCount = 0;
    int refusedCount = 0;
    for (int i = 0; i < 50_000; i++) {
      byte[] bytes = encodePut(4);
      for (int change = random.nextInt(3); change >= 0; change--) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      Request<WriteRequest> request = parseRequest(bytes);
      assertThat(request.status().getCode()).isIn(Status.Code.OK, Status.Code.INVALID_ARGUMENT);
      for (Mutation mutation : request.message().getMutationsList()) {
        try {
          Mutations.convertMutation(mutation, /* allowsUnkeyed= */ true);
          convertedCount++;
        } catch (IllegalArgumentException e) {
          refusedCount++;
        }
      }
      request.releaser().accept(request.reservedBytes());
      assertThat(budget.getUsedBytes()).isZero();
    }
    assertThat(convertedCount).isPositive();
    assertThat(refusedCount).isPositive();
  }

  @Test
  void requestWithMillionsOfEmptyMutationsIsRefusedBeforeItIsParsed() {
    WriteRequest request =
        WriteRequest.newBuilder()
            .addAllMutations(Collections.nCopies(4_000_000, Mutation.getDefaultInstance()))
            .build();

    assertThat(parseRequest(request.toByteArray()).status().getDescription())
        .contains("too many fields");
  }

  @Test
  void requestWaitsUntilTheBudgetHasRoom() throws Exception {
    Request<WriteRequest> oversized = parseRequest(encodePut(2 * CAPACITY_BYTES));
    FutureTask<Request<WriteRequest>> next = new FutureTask<>(() -> parseRequest(encodePut(4)));
    Thread thread = new Thread(next);
    thread.start();
    while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    assertThat(next).isNotDone();

    oversized.releaser().accept(oversized.reservedBytes());
    assertThat(next.get(30, SECONDS).message().getMutationsCount()).isEqualTo(1);
  }

  @Test
  void deleteWithAnUnknownFieldDoesNotBecomeARowDelete() {
    UnknownFieldSet fields = UnknownFieldSet.newBuilder().mergeVarintField(9, 1).build();
    Mutation mutation =
        Mutation.newBuilder().setDelete(Delete.newBuilder().setUnknownFields(fields)).build();

    assertThatIllegalArgumentException()
        .isThrownBy(() -> Mutations.convertMutation(mutation, /* allowsUnkeyed= */ true))
        .withMessageContaining("fields [9] of Delete");
  }

  private Request<WriteRequest> parseRequest(byte[] bytes) {
    return marshaller.parse(new ByteArrayInputStream(bytes));
  }

  private static byte[] encodePut(int valueBytes) {
    ByteString name = ByteString.copyFromUtf8("name");
    Cell.Builder cell =
        Cell.newBuilder().setColumn(name).setValue(ByteString.copyFrom(new byte[valueBytes]));
    return WriteRequest.newBuilder()
        .addMutations(
            Mutation.newBuilder()
                .setTable("table")
                .setRowKey(name)
                .setIdempotencyKey(name)
                .setEventTimeMillis(1)
                .setCondition(Condition.newBuilder().setOperator(Condition.Operator.ABSENT))
                .setPut(Put.newBuilder().addCells(cell)))
        .build()
        .toByteArray();
  }
}
