package io.rowshard.hbase;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.hbase.client.AdvancedScanResultConsumer;
import org.apache.hadoop.hbase.client.Cursor;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.ScanResultConsumer;
import org.apache.hadoop.hbase.client.ScanResultConsumerBase;

/** Passes the results of a blocking scanner to a consumer. */
final class AsyncScan {
  private AsyncScan() {}

  /** Blocks until the scan ends, and then calls either {@code onComplete} or {@code onError}. */
  static void runScan(ResultScanner scanner, ScanResultConsumerBase consumer) {
    try (scanner) {
      if (scanner.getScanMetrics() != null) {
        consumer.onScanMetricsCreated(scanner.getScanMetrics());
      }
      Result result = scanner.next();
      while (result != null && deliverResult(result, consumer)) {
        result = scanner.next();
      }
    } catch (Throwable e) {
      consumer.onError(e);
      return;
    }
    consumer.onComplete();
  }

  /** Returns whether the scan continues. */
  private static boolean deliverResult(Result result, ScanResultConsumerBase consumer) {
    if (consumer instanceof ScanResultConsumer simple) {
      return simple.onNext(result);
    }
    var controller = new Controller();
    ((AdvancedScanResultConsumer) consumer).onNext(new Result[] {result}, controller);
    return controller.shouldContinue.join();
  }

  private static final class Controller implements AdvancedScanResultConsumer.ScanController {
    private CompletableFuture<Boolean> shouldContinue = CompletableFuture.completedFuture(true);

    @Override
    public AdvancedScanResultConsumer.ScanResumer suspend() {
      var resumed = new CompletableFuture<Boolean>();
      shouldContinue = resumed;
      return () -> resumed.complete(true);
    }

    @Override
    public void terminate() {
      shouldContinue = CompletableFuture.completedFuture(false);
    }

    @Override
    public Optional<Cursor> cursor() {
      return Optional.empty();
    }
  }
}
