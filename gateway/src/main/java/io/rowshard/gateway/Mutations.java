package io.rowshard.gateway;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageOrBuilder;
import io.rowshard.client.Append;
import io.rowshard.client.Condition;
import io.rowshard.client.Delete;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.RowMutations;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.gateway.v1.Cell;
import io.rowshard.gateway.v1.Counter;
import io.rowshard.gateway.v1.Mutation;
import io.rowshard.gateway.v1.Outcome;

/** Converts mutations from the gateway's API to the client's, and their outcomes back. */
final class Mutations {
  private Mutations() {}

  /**
   * Converts a mutation. The client checks its limits.
   *
   * @throws IllegalArgumentException if it is incomplete, or a retry of it would be unsafe
   */
  static io.rowshard.client.Mutation convertMutation(Mutation source, boolean allowsUnkeyed) {
    checkFieldsKnown(source);
    io.rowshard.client.Mutation mutation = convertOperation(source);
    if (source.getIdempotencyKey().isEmpty()) {
      checkArgument(
          !source.hasIncrement() && !source.hasAppend() && !source.hasCondition(),
          "an increment, an append or a mutation with a condition needs an idempotency_key");
      checkArgument(!source.hasEventTimeMillis(), "event_time_millis needs an idempotency_key");
      checkArgument(
          allowsUnkeyed,
          "a put or delete needs an idempotency_key, or a delayed attempt could overwrite a later"
              + " write; for rows that are written once, send the header '%s: true' instead, as"
              + " the Python package does from 0.4.0 on for deduplicate_puts=False",
          WriteCall.UNKEYED_HEADER.name());
      return mutation;
    }
    mutation = addKey(mutation, source);
    return source.hasCondition()
        ? mutation.condition(convertCondition(source.getCondition()))
        : mutation;
  }

  private static io.rowshard.client.Mutation convertOperation(Mutation source) {
    String table = source.getTable();
    byte[] rowKey = source.getRowKey().toByteArray();
    switch (source.getOperationCase()) {
      case PUT -> {
        checkFieldsKnown(source.getPut());
        Put put = new Put(table, rowKey);
        for (Cell cell : source.getPut().getCellsList()) {
          checkFieldsKnown(cell);
          put.add(cell.getColumn().toByteArray(), cell.getValue().toByteArray());
        }
        return source.getPut().hasTimestampMillis()
            ? put.timestamp(source.getPut().getTimestampMillis())
            : put;
      }
      case DELETE -> {
        checkFieldsKnown(source.getDelete());
        Delete delete = new Delete(table, rowKey);
        for (ByteString column : source.getDelete().getColumnsList()) {
          delete.add(column.toByteArray());
        }
        return delete;
      }
      case INCREMENT -> {
        checkFieldsKnown(source.getIncrement());
        Increment increment = new Increment(table, rowKey);
        for (Counter delta : source.getIncrement().getDeltasList()) {
          checkFieldsKnown(delta);
          increment.add(delta.getColumn().toByteArray(), delta.getValue());
        }
        return increment;
      }
      case APPEND -> {
        checkFieldsKnown(source.getAppend());
        Append append = new Append(table, rowKey);
        for (Cell suffix : source.getAppend().getSuffixesList()) {
          checkFieldsKnown(suffix);
          append.add(suffix.getColumn().toByteArray(), suffix.getValue().toByteArray());
        }
        return append;
      }
      default ->
          throw new IllegalArgumentException(
              "the mutation has no put, delete, increment or append");
    }
  }

  /** An increment or append keeps its type, so a Java client's use of the key matches it. */
  private static io.rowshard.client.Mutation addKey(
      io.rowshard.client.Mutation mutation, Mutation source) {
    byte[] key = source.getIdempotencyKey().toByteArray();
    long eventTimeMillis = io.rowshard.client.Mutation.NO_TIMESTAMP;
    if (source.hasEventTimeMillis()) {
      eventTimeMillis = source.getEventTimeMillis();
      checkArgument(eventTimeMillis >= 0, "event_time_millis=%s is negative", eventTimeMillis);
    }
    if (mutation instanceof Increment increment) {
      return increment.idempotencyKey(key, eventTimeMillis);
    } else if (mutation instanceof Append append) {
      return append.idempotencyKey(key, eventTimeMillis);
    }
    return new RowMutations(mutation.getTable(), mutation.getRowKey())
        .add(mutation)
        .idempotencyKey(key, eventTimeMillis);
  }

  private static Condition convertCondition(io.rowshard.gateway.v1.Condition source) {
    checkFieldsKnown(source);
    byte[] column = source.getColumn().toByteArray();
    byte[] value = source.getValue().toByteArray();
    return switch (source.getOperator()) {
      case ABSENT -> Condition.isAbsent(column);
      case PRESENT -> Condition.isPresent(column);
      case EQUAL -> Condition.isEqual(column, value);
      case NOT_EQUAL -> Condition.isNotEqual(column, value);
      case LESS -> Condition.isLess(column, value);
      case LESS_OR_EQUAL -> Condition.isLessOrEqual(column, value);
      case GREATER -> Condition.isGreater(column, value);
      case GREATER_OR_EQUAL -> Condition.isGreaterOrEqual(column, value);
      case OPERATOR_UNSPECIFIED, UNRECOGNIZED ->
          throw new IllegalArgumentException(
              "the condition has the invalid operator=" + source.getOperatorValue());
    };
  }

  /** Ignoring a field of a later release could, for example, widen a delete to its whole row. */
  static void checkFieldsKnown(MessageOrBuilder message) {
    if (!message.getUnknownFields().isEmpty()) {
      throw new IllegalArgumentException(
          "this gateway does not know the fields %s of %s"
              .formatted(
                  message.getUnknownFields().asMap().keySet(),
                  message.getDescriptorForType().getName()));
    }
  }

  static Outcome createSuccess(long id, WriteResult result) {
    Outcome.Builder outcome =
        Outcome.newBuilder()
            .setId(id)
            .setStatus(Outcome.Status.SAVED)
            .setConditionFailed(!result.isApplied())
            .setDuplicate(result.isDuplicate());
    for (byte[] column : result.getColumns()) {
      outcome.addCounters(
          Counter.newBuilder()
              .setColumn(ByteString.copyFrom(column))
              .setValue(result.getLong(column)));
    }
    return outcome.build();
  }

  static Outcome createThrottledOutcome(Mutation mutation) {
    return Outcome.newBuilder()
        .setId(mutation.getId())
        .setStatus(Outcome.Status.NOT_APPLIED)
        .setErrorCode(ErrorCode.BUFFER_FULL.name())
        .setErrorMessage("the writes to table=" + mutation.getTable() + " exceed its quota")
        .setRetryable(true)
        .setThrottled(true)
        .build();
  }

  static Outcome createFailure(long id, WriteStatus status, ErrorCode code, Throwable cause) {
    return Outcome.newBuilder()
        .setId(id)
        .setStatus(
            status == WriteStatus.NOT_APPLIED ? Outcome.Status.NOT_APPLIED : Outcome.Status.UNKNOWN)
        .setErrorCode(code.name())
        .setErrorMessage(Errors.abbreviateMessage(cause))
        .setRetryable(status == WriteStatus.UNKNOWN || Errors.isRetryable(code))
        .build();
  }
}
