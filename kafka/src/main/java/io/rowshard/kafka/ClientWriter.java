package io.rowshard.kafka;

import io.rowshard.client.FlushException;
import io.rowshard.client.Mutation;
import io.rowshard.client.RowWriter;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.WriteResult;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes through a client of its own. */
final class ClientWriter implements MutationWriter {
  private static final Logger LOG = LoggerFactory.getLogger(ClientWriter.class);

  private final RowshardClient client;
  private final RowWriter writer;

  ClientWriter(SinkConfig config) {
    client = RowshardClient.connect(config.createClientBuilder().build());
    writer = client.createWriter();
  }

  @Override
  public CompletableFuture<WriteResult> startWrite(Mutation mutation) {
    return writer.tryWrite(mutation);
  }

  @Override
  public boolean isThrottled(String table) {
    return client.isThrottled(table);
  }

  @Override
  public void flushWrites() {
    var unused =
        writer
            .flushAsync()
            .whenComplete(
                (result, thrown) -> {
                  if (thrown instanceof FlushException report) {
                    writer.dismissFailures(report);
                  }
                });
  }

  @Override
  public void waitUntilStandbyApplied(String table) {
    client.waitUntilStandbyApplied(table);
  }

  @Override
  public void close() {
    try {
      client.close(Duration.ZERO);
    } catch (FlushException e) {
      LOG.debug("Stopped with failed or pending writes, whose offsets are not committed", e);
    }
  }
}
