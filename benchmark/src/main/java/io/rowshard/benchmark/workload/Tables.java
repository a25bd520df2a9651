package io.rowshard.benchmark.workload;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** The names and initial ranges of the three tables. {@code timeToLiveSeconds} applies to puts. */
public record Tables(String prefix, int serverCount, int rangesPerServer, int timeToLiveSeconds) {
  private static final double INCREMENT_RANGE_FRACTION = 0.12;
  private static final double APPEND_RANGE_FRACTION = 0.08;

  public String getName(WriteKind kind) {
    return prefix
        + switch (kind) {
          case PUT -> timeToLiveSeconds == 0 ? "_telemetry" : "_telemetry_ttl" + timeToLiveSeconds;
          case INCREMENT -> "_billing";
          case APPEND -> "_events";
        };
  }

  public int getRangeCount(WriteKind kind) {
    int totalCount = serverCount * rangesPerServer;
    return Math.max(
        1,
        switch (kind) {
          case PUT ->
              totalCount - getRangeCount(WriteKind.INCREMENT) - getRangeCount(WriteKind.APPEND);
          case INCREMENT -> (int) (totalCount * INCREMENT_RANGE_FRACTION);
          case APPEND -> (int) (totalCount * APPEND_RANGE_FRACTION);
        });
  }

  public Duration getTimeToLive(WriteKind kind) {
    return Duration.ofSeconds(kind == WriteKind.PUT ? timeToLiveSeconds : 0);
  }

  public List<byte[]> getSplitKeys(WriteKind kind) {
    int rangeCount = getRangeCount(kind);
    return IntStream.range(1, rangeCount)
        .mapToObj(index -> RowKeys.encodeBoundary(RowKeys.getBoundary(index, rangeCount)))
        .toList();
  }
}
