package io.rowshard.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Verify;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Increments a counter in table "t" while it fills its own heap, and fails unless each accepted
 * write is saved once and in order. Arguments: bootstrap servers, the shortage in milliseconds.
 */
final class FullHeapApplication {
  private static final byte[] KEY = Long.toString(ProcessHandle.current().pid()).getBytes(UTF_8);
  private static final int MAX_WRITE_COUNT = 50_000;

  private static Object[] ballast;

  private FullHeapApplication() {}

  public static void main(String[] arguments) {
    RowshardClient client = RowshardClient.connect(arguments[0]);
    List<CompletableFuture<WriteResult>> writes = new ArrayList<>(MAX_WRITE_COUNT);
    long shortageNanos = MILLISECONDS.toNanos(Long.parseLong(arguments[1]));
    writeIncrements(client, writes, 500);

    for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < shortageNanos; ) {
      fillHeap();
      writeIncrements(client, writes, 1);
    }
    ballast = null;

    writeIncrements(client, writes, 100);
    client.close(Duration.ofSeconds(20));
    for (int i = 0; i < writes.size(); i++) {
      long value = writes.get(i).join().getLong("n");
      Verify.verify(value == i + 1, "increment %s returned %s", i + 1, value);
    }
    System.out.println("saved_count=" + writes.size());
  }

  private static void writeIncrements(
      RowshardClient client, List<CompletableFuture<WriteResult>> writes, int count) {
    for (int i = 0; i < count; i++) {
      try {
        writes.add(client.write(new Increment("t", KEY).add("n", 1)));
      } catch (OutOfMemoryError e) {
        if (ballast == null) {
          throw e;
        }
      }
      LockSupport.parkNanos(MILLISECONDS.toNanos(1));
    }
  }

  private static void fillHeap() {
    for (int length = 1 << 16; length > 0; length /= 4) {
      try {
        while (true) {
          Object[] block = new Object[length];
          block[0] = ballast;
          ballast = block;
        }
      } catch (OutOfMemoryError e) {
        // Smaller blocks fill the rest.
      }
    }
  }
}
