package io.rowshard.testing.stress;

import static java.util.stream.Collectors.joining;

import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.FormatMethod;
import io.rowshard.client.Admin;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.FlushException;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.RowshardException;
import io.rowshard.testing.process.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** One scenario's cluster, clients and figures. Thread-safe. */
final class StressRun implements AutoCloseable {
  private static final String EVICTIONS_METRIC = "rowshard.coordinator.evictions";
  private static final int MAX_PRINTED_WRONG_ANSWERS = 10;

  private final TestCluster cluster;
  private final List<RowshardClient> clients = new CopyOnWriteArrayList<>();
  private final Admin admin;
  private final Duration overloadDuration;
  private final Map<String, Object> figures = new LinkedHashMap<>();
  private final AtomicLong wrongAnswerCount = new AtomicLong();
  private final AtomicLong allowedEvictionCount = new AtomicLong();

  StressRun(TestCluster cluster, Duration overloadDuration) {
    this.overloadDuration = overloadDuration;
    this.cluster = cluster;
    admin = connectClient().admin();
  }

  TestCluster getCluster() {
    return cluster;
  }

  Duration getOverloadDuration() {
    return overloadDuration;
  }

  Admin getAdmin() {
    return admin;
  }

  /** Returns a new client with default settings, which is closed with the run. */
  RowshardClient connectClient() {
    return connectClient(ClientConfig.builder());
  }

  RowshardClient connectClient(ClientConfig.Builder config) {
    RowshardClient client =
        RowshardClient.connect(config.bootstrapServers(cluster.getBootstrapServers()).build());
    clients.add(client);
    return client;
  }

  List<RowshardClient> connectClients(int count) {
    return Stream.generate(this::connectClient).limit(count).toList();
  }

  /** Creates a table whose row keys are indexes, as {@link Ints#toByteArray} encodes them. */
  void createTable(String table, int rangeCount, int rowsPerRange) {
    admin.createTable(
        table,
        IntStream.range(1, rangeCount)
            .mapToObj(index -> Ints.toByteArray(index * rowsPerRange))
            .toList());
  }

  /** Runs {@code workload} beside a {@link Probe}, and adds the figures of both. */
  void measureWithProbe(Runnable workload) {
    Probe probe = Probe.start(this);
    long startNanos = System.nanoTime();
    try {
      workload.run();
    } finally {
      addFigure("workload_ms", Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
      probe.stop();
    }
  }

  /** Runs {@code task} for each index on a thread of its own, and waits for all. */
  static void runInParallel(int threadCount, IntConsumer task) {
    List<CompletableFuture<Void>> tasks = new ArrayList<>();
    for (int index = 0; index < threadCount; index++) {
      int threadIndex = index;
      tasks.add(startThread(() -> task.accept(threadIndex)));
    }
    CompletableFuture.allOf(tasks.toArray(CompletableFuture<?>[]::new)).join();
  }

  static CompletableFuture<Void> startThread(Runnable task) {
    return CompletableFuture.runAsync(task, runnable -> new Thread(runnable, "stress").start());
  }

  synchronized void addFigure(String name, Object value) {
    figures.put(name, value);
  }

  void addLatencyFigures(String namePrefix, Histogram nanos) {
    addFigure(namePrefix + "p99_ms", formatMillis(nanos.getValueAtPercentile(99)));
    addFigure(namePrefix + "max_ms", formatMillis(nanos.getMaxValue()));
  }

  private static String formatMillis(long nanos) {
    return String.format(Locale.ROOT, "%.1f", nanos / 1e6);
  }

  /** Makes the scenario fail at its end. */
  @FormatMethod
  void reportWrongAnswer(String format, Object... arguments) {
    if (wrongAnswerCount.incrementAndGet() <= MAX_PRINTED_WRONG_ANSWERS) {
      System.out.println("wrong answer: " + String.format(format, arguments));
    }
  }

  /** Tolerates one more eviction, because the scenario kills or pauses a server. */
  void allowEviction() {
    allowedEvictionCount.incrementAndGet();
  }

  /**
   * Runs a scenario and returns its figures.
   *
   * @throws AssertionError after a wrong answer, a crash, an eviction, an exception or a missed
   *     target
   */
  String runScenario(StressScenario scenario) {
    Throwable failure = null;
    try {
      scenario.getWorkload().accept(this);
    } catch (AssertionError | RuntimeException e) {
      failure = e;
    }
    List<?> crashedNodes = cluster.listCrashedNodes();
    boolean hasUnexpectedEviction = true;
    try {
      long evictionCount = sumMetric(EVICTIONS_METRIC);
      hasUnexpectedEviction = evictionCount > allowedEvictionCount.get();
      addFigure("evictions", evictionCount);
    } catch (RowshardException | IllegalStateException e) {
      addFigure("evictions", "unknown");
    }
    addFigure("crashed_nodes", crashedNodes);
    addFigure("wrong_answers", wrongAnswerCount.get());
    List<Target> missedTargets = listMissedTargets(scenario);
    addFigure("missed_targets", missedTargets);
    if (failure != null
        || !missedTargets.isEmpty()
        || hasUnexpectedEviction
        || !crashedNodes.isEmpty()
        || wrongAnswerCount.get() > 0) {
      throw new AssertionError(formatFigures(), failure);
    }
    return formatFigures();
  }

  /** Returns the sum of a metric over the nodes that report it. */
  long sumMetric(String name) {
    return admin.getNodeMetrics().stream()
        .filter(node -> node.values().containsKey(name))
        .map(node -> node.values().getOrDefault(name, 0.0).longValue())
        .reduce(Long::sum)
        .orElseThrow(() -> new IllegalStateException("no node reports " + name));
  }

  private synchronized List<Target> listMissedTargets(StressScenario scenario) {
    return scenario.getTargets().stream().filter(target -> !target.isMetBy(figures)).toList();
  }

  private synchronized String formatFigures() {
    return figures.entrySet().stream().map(Object::toString).collect(joining(" "));
  }

  @Override
  public void close() {
    for (RowshardClient client : clients) {
      try {
        client.close(Duration.ZERO);
      } catch (FlushException e) {
        // The scenario has counted these failures through the futures of its writes.
      }
    }
  }
}
