package io.rowshard.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class LargeFrameQueueTest {
  private static final int CAPACITY_BYTES = 100;

  private final NettyRuntime runtime = NettyRuntime.create("large-frames", NettyRuntime::halt);

  @AfterEach
  void closeRuntime() {
    runtime.close();
  }

  @Test
  void smallerFrameDoesNotWaitForLargerOnes() throws IOException {
    assertThat(listPausedIndexes(List.of(50, 50, 50, 25))).containsExactly(2);
  }

  @Test
  void oldestFrameExceedsTheCapacityNextWhileSmallerOnesHoldIt() throws IOException {
    assertThat(listPausedIndexes(List.of(40, 500, 500, 500), 1)).containsExactly(3);
  }

  @Test
  void releaseResumesTheFramesThatFit() throws IOException {
    assertThat(listPausedIndexes(List.of(50, 50, 30, 30, 30), 0)).containsExactly(4);
  }

  @Test
  void frameThatLeavesTheQueueFreesNoMemory() throws IOException {
    assertThat(listPausedIndexes(List.of(50, 50, 50, 50, 50), 2, 0)).containsExactly(4);
  }

  private List<Integer> listPausedIndexes(List<Integer> frameSizes, int... releasedIndexes)
      throws IOException {
    return runtime.call(
        () -> {
          LargeFrameQueue queue =
              new LargeFrameQueue(runtime.getEventLoop(), CAPACITY_BYTES, () -> true);
          List<Frame> frames = frameSizes.stream().map(size -> new Frame(queue, size)).toList();
          IntStream.of(releasedIndexes).forEach(index -> frames.get(index).reservation.release());
          return IntStream.range(0, frames.size())
              .filter(index -> frames.get(index).isPaused)
              .boxed()
              .toList();
        });
  }

  private static final class Frame implements LargeFrameQueue.Receiver {
    final LargeFrameQueue.Reservation reservation;
    boolean isPaused;

    Frame(LargeFrameQueue queue, int frameBytes) {
      reservation = queue.reserve(this, frameBytes);
    }

    @Override
    public void setPaused(boolean isPaused) {
      this.isPaused = isPaused;
    }

    @Override
    public void onStillPaused() {}

    @Override
    public void fail(IOException cause) {}
  }
}
