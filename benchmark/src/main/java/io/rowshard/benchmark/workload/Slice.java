package io.rowshard.benchmark.workload;

/** The half-open interval [start, end) of client indexes or key positions. */
public record Slice(long start, long end) {
  public long getLength() {
    return end - start;
  }

  public boolean contains(long value) {
    return value >= start && value < end;
  }

  /** Returns part {@code index} of {@code count} nearly equal, adjacent parts. */
  public Slice getPart(int index, int count) {
    return new Slice(
        start + getLength() * index / count, start + getLength() * (index + 1) / count);
  }
}
