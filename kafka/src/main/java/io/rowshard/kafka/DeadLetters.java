package io.rowshard.kafka;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.connect.errors.ConnectException;

/**
 * The unconfirmed writes to the dead-letter queue, of the task and of Connect's converters and
 * transformations. Confined to the task's thread.
 */
final class DeadLetters implements WorkerAccess.ReportListener {
  private record Report(String topic, int partition, long offset, Future<?> outcome) {}

  private final Queue<Report> reports = new ArrayDeque<>();

  @Override
  public void addReport(ConsumerRecord<byte[], byte[]> record, Future<?> outcome) {
    reports.add(new Report(record.topic(), record.partition(), record.offset(), outcome));
  }

  /** Releases the oldest finished writes without blocking, and throws if one has failed. */
  void checkFinishedReports() {
    while (!reports.isEmpty() && reports.element().outcome().isDone()) {
      awaitOldestReport();
    }
  }

  /** Waits until the dead-letter queue has every reported record, or throws. */
  void awaitReports() {
    while (!reports.isEmpty()) {
      awaitOldestReport();
    }
  }

  private void awaitOldestReport() {
    Report report = reports.remove();
    try {
      report.outcome().get();
    } catch (ExecutionException e) {
      throw new ConnectException(
          "the dead-letter queue's producer refuses a record from topic=%s partition=%d offset=%d: %s"
              .formatted(report.topic(), report.partition(), report.offset(), e.getCause()),
          e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ConnectException("interrupted while waiting for the dead-letter queue", e);
    }
  }
}
