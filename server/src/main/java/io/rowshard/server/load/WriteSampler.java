package io.rowshard.server.load;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.proto.LoadReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;

/**
 * Finds the busiest rows and clients in a uniform sample of one window's writes.
 *
 * <p>This is reservoir sampling with Li's Algorithm L, which draws the distance to the next sampled
 * write. Any other write costs an increment and a comparison. The samples' memory is reused.
 */
final class WriteSampler {
  static final int MAX_KEY_PREFIX_BYTES = 128;

  private static final int CAPACITY = 512;
  private static final int MAX_REPORTED_COUNT = 10;

  /** Once writes are skipped, fewer samples of one row or client give no useful estimate. */
  private static final int MIN_SAMPLE_COUNT = 5;

  /** {@code keyHash} distinguishes keys that are longer than their prefix. */
  private record Row(int tableId, ByteString keyPrefix, int keyLength, int keyHash) {}

  private record Client(String name, String host) {}

  private static final class Sample {
    final byte[] keyPrefix = new byte[MAX_KEY_PREFIX_BYTES];
    int tableId;
    int keyLength;
    int keyHash;
    String clientName = "";
    String clientHost = "";

    int getPrefixLength() {
      return Math.min(keyLength, keyPrefix.length);
    }

    Row toRow() {
      return new Row(
          tableId, ByteString.copyFrom(keyPrefix, 0, getPrefixLength()), keyLength, keyHash);
    }

    Client toClient() {
      return new Client(clientName, clientHost);
    }
  }

  private final SplittableRandom random;
  private final List<Sample> samples = new ArrayList<>();
  private long writeCount;
  private long nextSampledCount = 1;

  /** The probability that a later write enters the full reservoir. */
  private double threshold = 1;

  WriteSampler(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Counts a write, and returns whether the caller must pass it to {@link #addSample}. */
  boolean countWrite() {
    return ++writeCount == nextSampledCount;
  }

  void addSample(int tableId, MutationView mutation, String clientName, String clientHost) {
    int index = writeCount <= CAPACITY ? (int) writeCount - 1 : random.nextInt(CAPACITY);
    if (index == samples.size()) {
      samples.add(new Sample());
    }
    Sample sample = samples.get(index);
    sample.tableId = tableId;
    sample.clientName = clientName;
    sample.clientHost = clientHost;
    sample.keyLength = mutation.getKeyLength();
    mutation
        .getBuffer()
        .getBytes(mutation.getKeyOffset(), sample.keyPrefix, 0, sample.getPrefixLength());
    sample.keyHash = 0;
    for (int i = MAX_KEY_PREFIX_BYTES; i < sample.keyLength; i++) {
      sample.keyHash =
          257 * sample.keyHash + mutation.getBuffer().getByte(mutation.getKeyOffset() + i);
    }
    nextSampledCount++;
    if (writeCount >= CAPACITY) {
      threshold *= Math.exp(-random.nextExponential() / CAPACITY);
      nextSampledCount += (long) (-random.nextExponential() / Math.log(1 - threshold));
    }
  }

  /** Adds the busiest rows and clients to {@code report}, and starts the next window. */
  void endWindow(double windowSeconds, LoadReport.Builder report) {
    double ratePerSample = Math.max(1, (double) writeCount / CAPACITY) / windowSeconds;
    for (Map.Entry<Row, Integer> row : findMostFrequent(Sample::toRow)) {
      report
          .addBusiestRowsBuilder()
          .setTableId(row.getKey().tableId())
          .setKeyPrefix(row.getKey().keyPrefix())
          .setKeyLength(row.getKey().keyLength())
          .setRowsPerSecond((float) (row.getValue() * ratePerSample));
    }
    for (Map.Entry<Client, Integer> client : findMostFrequent(Sample::toClient)) {
      report
          .addBusiestClientsBuilder()
          .setName(client.getKey().name())
          .setHost(client.getKey().host())
          .setRowsPerSecond((float) (client.getValue() * ratePerSample));
    }
    writeCount = 0;
    nextSampledCount = 1;
    threshold = 1;
  }

  private <T> List<Map.Entry<T, Integer>> findMostFrequent(Function<Sample, T> classifier) {
    Map<T, Integer> counts = new LinkedHashMap<>();
    samples.stream()
        .limit(writeCount)
        .map(classifier)
        .forEach(key -> counts.merge(key, 1, Integer::sum));
    return counts.entrySet().stream()
        .filter(entry -> writeCount <= CAPACITY || entry.getValue() >= MIN_SAMPLE_COUNT)
        .sorted(Comparator.comparingInt(entry -> -entry.getValue()))
        .limit(MAX_REPORTED_COUNT)
        .toList();
  }
}
