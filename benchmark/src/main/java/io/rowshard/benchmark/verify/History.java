package io.rowshard.benchmark.verify;

import static com.google.common.base.Preconditions.checkState;

import io.rowshard.benchmark.backend.Outcome;
import io.rowshard.benchmark.workload.Slice;
import io.rowshard.benchmark.workload.Writes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The outcomes of the writes of a slice of clients. It stores each client's write count and its
 * failed writes; every other write was saved.
 *
 * <p>Failures may be recorded from any thread, but each client's writes are started by one thread.
 * The getters require that recording has ended.
 */
public final class History {
  private static final int FORMAT_VERSION = 1;

  private static final class ClientHistory {
    int writeCount;
    final RoaringBitmap notApplied = new RoaringBitmap();
    final RoaringBitmap unknown = new RoaringBitmap();
  }

  private final Slice clientSlice;
  private final ClientHistory[] clients;

  public History(Slice clientSlice) {
    this.clientSlice = clientSlice;
    clients = new ClientHistory[(int) clientSlice.getLength()];
    Arrays.setAll(clients, unused -> new ClientHistory());
  }

  /** Returns the ID of the client's next write. */
  public long startWrite(int clientIndex) {
    ClientHistory client = getClient(clientIndex);
    int writeIndex = client.writeCount;
    client.writeCount = Math.incrementExact(writeIndex);
    return Writes.toWriteId(clientIndex, writeIndex);
  }

  /** Sets or replaces the outcome of a write. */
  public synchronized void setOutcome(long writeId, Outcome outcome) {
    ClientHistory client = getClient(Writes.getClientIndex(writeId));
    int writeIndex = Writes.getWriteIndex(writeId);
    client.unknown.remove(writeIndex);
    if (outcome != Outcome.SAVED) {
      (outcome == Outcome.UNKNOWN ? client.unknown : client.notApplied).add(writeIndex);
    }
  }

  /** Returns {@code NOT_APPLIED} for an ID that was never issued. */
  Outcome getOutcome(long writeId) {
    int clientIndex = Writes.getClientIndex(writeId);
    int writeIndex = Writes.getWriteIndex(writeId);
    if (!clientSlice.contains(clientIndex)) {
      return Outcome.NOT_APPLIED;
    }
    ClientHistory client = getClient(clientIndex);
    if (writeIndex < 0
        || writeIndex >= client.writeCount
        || client.notApplied.contains(writeIndex)) {
      return Outcome.NOT_APPLIED;
    }
    return client.unknown.contains(writeIndex) ? Outcome.UNKNOWN : Outcome.SAVED;
  }

  /** Passes the ID of every write to {@code action}, from several threads. */
  void forEachWrite(LongConsumer action) {
    IntStream.range((int) clientSlice.start(), (int) clientSlice.end())
        .parallel()
        .forEach(
            clientIndex -> {
              int writeCount = getClient(clientIndex).writeCount;
              for (int writeIndex = 0; writeIndex < writeCount; writeIndex++) {
                action.accept(Writes.toWriteId(clientIndex, writeIndex));
              }
            });
  }

  synchronized byte[] encode() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream output = new DataOutputStream(bytes)) {
      output.writeInt(FORMAT_VERSION);
      for (ClientHistory client : clients) {
        output.writeInt(client.writeCount);
        client.notApplied.runOptimize();
        client.notApplied.serialize(output);
        client.unknown.serialize(output);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** Loads the encoded history of {@code part}, a subset of this history's clients. */
  void decodePart(Slice part, byte[] encoded) {
    try (DataInputStream input = new DataInputStream(new ByteArrayInputStream(encoded))) {
      int version = input.readInt();
      checkState(
          version == FORMAT_VERSION,
          "history has version=%s; expected %s",
          version,
          FORMAT_VERSION);
      for (int clientIndex = (int) part.start(); clientIndex < part.end(); clientIndex++) {
        ClientHistory client = getClient(clientIndex);
        client.writeCount = input.readInt();
        client.notApplied.deserialize(input);
        client.unknown.deserialize(input);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ClientHistory getClient(int clientIndex) {
    return clients[clientIndex - (int) clientSlice.start()];
  }
}
