package io.rowshard.kafka;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Field;
import java.util.List;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.runtime.errors.ErrorReporter;
import org.apache.kafka.connect.runtime.errors.ProcessingContext;
import org.apache.kafka.connect.runtime.errors.RetryWithToleranceOperator;
import org.apache.kafka.connect.sink.SinkTaskContext;

/**
 * The parts of Connect's worker that the guarantees need and its API omits. They are private
 * fields, so a task fails at its start in a worker that lacks one. Confined to the task's thread.
 */
final class WorkerAccess {
  /** Receives the outcome of a report, which may be complete already. */
  interface ReportListener {
    void addReport(ConsumerRecord<byte[], byte[]> record, Future<?> outcome);
  }

  private final Consumer<?, ?> consumer;
  private final RetryWithToleranceOperator<ConsumerRecord<byte[], byte[]>> errorOperator;

  @SuppressWarnings("unchecked") // A sink's operator has this type argument.
  WorkerAccess(SinkTaskContext context) {
    consumer = (Consumer<?, ?>) readField(context, "consumer");
    errorOperator =
        (RetryWithToleranceOperator<ConsumerRecord<byte[], byte[]>>)
            readField(readField(context, "sinkTask"), "retryWithToleranceOperator");
  }

  Consumer<?, ?> getConsumer() {
    return consumer;
  }

  /**
   * Passes every report to {@code listener}. Connect discards the outcome for the failure of a
   * converter or transformation, and any outcome that exists when the producer's call returns.
   */
  @SuppressWarnings("unchecked") // The field has the operator's type argument.
  void observeReports(ReportListener listener) {
    var reporters =
        (List<ErrorReporter<ConsumerRecord<byte[], byte[]>>>) readField(errorOperator, "reporters");
    errorOperator.reporters(
        reporters.stream().map(reporter -> wrapReporter(reporter, listener)).toList());
  }

  /** Connect drops a record whose retries a cancellation interrupts, whatever the tolerance. */
  void checkTolerance() {
    if (!errorOperator.withinToleranceLimits()) {
      throw new ConnectException(
          "the task was cancelled during the retries of a converter or transformation, so it writes"
              + " no later record");
    }
  }

  private static ErrorReporter<ConsumerRecord<byte[], byte[]>> wrapReporter(
      ErrorReporter<ConsumerRecord<byte[], byte[]>> reporter, ReportListener listener) {
    return new ErrorReporter<>() {
      @Override
      public Future<RecordMetadata> report(
          ProcessingContext<ConsumerRecord<byte[], byte[]>> context) {
        var outcome = reporter.report(context);
        listener.addReport(context.original(), outcome);
        return outcome;
      }

      @Override
      public void close() {
        reporter.close();
      }
    };
  }

  private static Object readField(Object target, String name) {
    for (Class<?> type = target.getClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (field.getName().equals(name) && field.trySetAccessible()) {
          try {
            return requireNonNull(field.get(target));
          } catch (IllegalAccessException e) {
            throw new LinkageError(e.getMessage(), e);
          }
        }
      }
    }
    throw new ConnectException(
        "this worker's %s has no accessible field=%s, which the sink needs; run it in a worker of Kafka 4.4"
            .formatted(target.getClass().getName(), name));
  }
}
