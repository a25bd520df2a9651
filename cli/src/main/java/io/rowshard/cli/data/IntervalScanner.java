package io.rowshard.cli.data;

import com.google.common.collect.AbstractIterator;
import io.rowshard.cli.data.KeyInterval.Bounds;
import io.rowshard.client.Row;
import io.rowshard.client.RowScanner;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Scans intervals in turn, and reports how many are finished. */
final class IntervalScanner extends AbstractIterator<Row> implements AutoCloseable {
  private final List<Bounds> intervals;
  private final Function<Bounds, RowScanner> scannerFactory;
  private final IntConsumer progressListener;
  private int nextIndex;
  private @Nullable RowScanner scanner;
  private Iterator<Row> rows = Collections.emptyIterator();

  IntervalScanner(
      List<Bounds> intervals,
      Function<Bounds, RowScanner> scannerFactory,
      IntConsumer progressListener) {
    this.intervals = intervals;
    this.scannerFactory = scannerFactory;
    this.progressListener = progressListener;
  }

  @Override
  protected @Nullable Row computeNext() {
    while (!rows.hasNext()) {
      close();
      progressListener.accept(nextIndex);
      if (nextIndex == intervals.size()) {
        return endOfData();
      }
      scanner = scannerFactory.apply(intervals.get(nextIndex++));
      rows = scanner.iterator();
    }
    return rows.next();
  }

  @Override
  public void close() {
    if (scanner != null) {
      scanner.close();
      scanner = null;
    }
  }
}
