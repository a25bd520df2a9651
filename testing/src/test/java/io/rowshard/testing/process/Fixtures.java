package io.rowshard.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.ImmutableList;
import io.rowshard.client.Row;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Shared operations for tests of the public API. */
final class Fixtures {
  static final byte[] UNBOUNDED = {};

  private Fixtures() {}

  static byte[] toBytes(String text) {
    return text.getBytes(UTF_8);
  }

  static List<Row> readRows(RowScanner scanner) {
    try (scanner) {
      return ImmutableList.copyOf(scanner);
    }
  }

  static List<String> readKeys(RowScanner scanner) {
    return readRows(scanner).stream().map(row -> new String(row.getKey(), UTF_8)).toList();
  }

  /** Returns the address of the server that owns {@code key}. */
  static String findOwner(RowshardClient client, String table, byte[] key) {
    return client.admin().listRanges(table).stream()
        .filter(range -> Arrays.compareUnsigned(range.startKey(), key) <= 0)
        .reduce((earlier, later) -> later)
        .orElseThrow()
        .serverAddress();
  }

  static WriteException awaitFailure(CompletableFuture<WriteResult> write) {
    Throwable thrown = catchThrowable(write::join);
    assertThat(thrown).as("the failure of the write").hasCauseInstanceOf(WriteException.class);
    return (WriteException) thrown.getCause();
  }
}
