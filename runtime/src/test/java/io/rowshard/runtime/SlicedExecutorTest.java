package io.rowshard.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SlicedExecutorTest {
  private final Queue<Runnable> loopTasks = new ArrayDeque<>();
  private long nowNanos;
  private int completedCount;
  private final EventLoop loop =
      Reflection.newProxy(
          EventLoop.class,
          (proxy, method, arguments) ->
              switch (method.getName()) {
                case "execute" -> loopTasks.add((Runnable) arguments[0]);
                case "getMonotonicNanos" -> nowNanos;
                default -> throw new UnsupportedOperationException(method.getName());
              });

  @ParameterizedTest
  @CsvSource({"0, 1", "8, 1", "40, 5", "5000, 10"})
  void sliceGrowsWithItsWaitUpToALimit(long waitMillis, int expectedSliceMillis) {
    SlicedExecutor executor = new SlicedExecutor(loop);
    for (int index = 0; index < 100; index++) {
      executor.execute(
          () -> {
            nowNanos += MILLISECONDS.toNanos(1);
            completedCount++;
          });
    }

    for (int iteration = 1; iteration <= 3; iteration++) {
      nowNanos += MILLISECONDS.toNanos(waitMillis);
      loopTasks.remove().run();
      assertThat(completedCount).isEqualTo(iteration * expectedSliceMillis);
    }
  }
}
