package io.rowshard.benchmark.report;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Client-side measurements of one thread, process or run. Mergeable, and not thread-safe.
 *
 * <p>Writes are recorded by group: group 0 holds the ranges that no watch selects, and group i + 1
 * holds those of watch i.
 */
public final class Measurements {
  private static final int MAX_MESSAGE_COUNT = 3;

  private LatencyHistogram writeLatency = LatencyHistogram.createPrecise();
  private LatencyHistogram getLatency = LatencyHistogram.createPrecise();
  private LatencyHistogram scanLatency = LatencyHistogram.createPrecise();
  private long readErrorCount;
  private long unissuedCount;
  private List<String> errorMessages = new ArrayList<>();
  private NavigableMap<Integer, ClientCounters> countersBySecond = new TreeMap<>();
  private NavigableMap<Integer, NavigableMap<Integer, WriteStatistics>> writesByGroupAndSecond =
      new TreeMap<>();
  private NavigableMap<String, WriteStatistics> writesByServer = new TreeMap<>();

  /** Returns the latency beyond the linger of saved writes scheduled in the measured phase. */
  public LatencyHistogram getWriteLatency() {
    return writeLatency;
  }

  public LatencyHistogram getGetLatency() {
    return getLatency;
  }

  public LatencyHistogram getScanLatency() {
    return scanLatency;
  }

  public long getReadErrorCount() {
    return readErrorCount;
  }

  /** Returns the number of scheduled writes that a delayed generator never issued. */
  public long getUnissuedCount() {
    return unissuedCount;
  }

  public List<String> getErrorMessages() {
    return errorMessages;
  }

  public void recordReadError(Throwable cause) {
    readErrorCount++;
    recordErrorMessage(cause);
  }

  public void recordErrorMessage(Throwable cause) {
    if (errorMessages.size() < MAX_MESSAGE_COUNT) {
      errorMessages.add(Ascii.truncate(cause.toString().replace('\n', ' '), 400, "..."));
    }
  }

  public void addUnissued(long count) {
    unissuedCount += count;
  }

  public void addCounters(int second, ClientCounters counters) {
    countersBySecond.merge(second, counters, ClientCounters::plus);
  }

  /** Returns the mutable statistics of {@code group} in {@code second}. */
  public WriteStatistics getWrites(int group, int second) {
    return writesByGroupAndSecond
        .computeIfAbsent(group, unused -> new TreeMap<>())
        .computeIfAbsent(second, unused -> new WriteStatistics());
  }

  /** Returns the mutable statistics of the measured writes to a server's ranges. */
  public WriteStatistics getServerWrites(String serverAddress) {
    return writesByServer.computeIfAbsent(serverAddress, unused -> new WriteStatistics());
  }

  Map<String, WriteStatistics> getWritesByServer() {
    return writesByServer;
  }

  /** Returns the sum over [fromSecond, toSecond) of the groups in [fromGroup, toGroup). */
  public WriteStatistics sumWrites(int fromGroup, int toGroup, int fromSecond, int toSecond) {
    WriteStatistics sum = new WriteStatistics();
    for (NavigableMap<Integer, WriteStatistics> seconds :
        writesByGroupAndSecond.subMap(fromGroup, toGroup).values()) {
      seconds.subMap(fromSecond, toSecond).values().forEach(sum::add);
    }
    return sum;
  }

  public WriteStatistics sumWrites(int fromSecond, int toSecond) {
    return sumWrites(0, Integer.MAX_VALUE, fromSecond, toSecond);
  }

  public ClientCounters sumCounters(int fromSecond, int toSecond) {
    return countersBySecond.subMap(fromSecond, toSecond).values().stream()
        .reduce(ClientCounters.ZERO, ClientCounters::plus);
  }

  public void add(Measurements other) {
    writeLatency.add(other.writeLatency);
    getLatency.add(other.getLatency);
    scanLatency.add(other.scanLatency);
    readErrorCount += other.readErrorCount;
    unissuedCount += other.unissuedCount;
    other.errorMessages.stream()
        .limit(MAX_MESSAGE_COUNT - (long) errorMessages.size())
        .forEach(errorMessages::add);
    other.countersBySecond.forEach(this::addCounters);
    other.writesByServer.forEach((address, writes) -> getServerWrites(address).add(writes));
    other.writesByGroupAndSecond.forEach(
        (group, seconds) ->
            seconds.forEach((second, writes) -> getWrites(group, second).add(writes)));
  }
}
