package io.rowshard.benchmark.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.benchmark.backend.Backend;
import io.rowshard.benchmark.backend.NodeCounters;
import org.junit.jupiter.api.Test;

final class NodeSeriesTest {
  @Test
  void interpolatesAndContinuesAcrossARestart() {
    NodeSeries series = new NodeSeries();
    series.addSample(0, createSample(1, 5_000));
    series.addSample(2, createSample(1, 6_000));
    series.addSample(4, createSample(2, 7_000));

    assertThat(series.getWork(1, 2).cpuMillis()).isEqualTo(500);
    assertThat(series.getWork(-1, 10).cpuMillis()).isEqualTo(8_000);
    assertThat(series.getRestartCount()).isEqualTo(1);
  }

  private static Backend.NodeSample createSample(long incarnation, long cpuMillis) {
    return new Backend.NodeSample("node", incarnation, new NodeCounters(cpuMillis, 0, 0, 0, 0));
  }
}
