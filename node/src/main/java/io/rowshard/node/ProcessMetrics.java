package io.rowshard.node;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.rowshard.runtime.TlsCredentials;
import java.io.File;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The meters that every node and gateway has. They are read on the event loop, so each must be
 * cheap.
 */
public final class ProcessMetrics {
  /** Micrometer holds a function counter's subject weakly, so these fields keep them alive. */
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private static final List<GarbageCollectorMXBean> COLLECTORS =
      ManagementFactory.getGarbageCollectorMXBeans();

  private static final int SAMPLE_INTERVAL_SECONDS = 15;

  private final MeterRegistry registry;
  private final ScheduledExecutorService sampler =
      Executors.newSingleThreadScheduledExecutor(
          new ThreadFactoryBuilder().setNameFormat("metrics").setDaemon(true).build());

  public ProcessMetrics(MeterRegistry registry) {
    this.registry = registry;
  }

  public void registerMeters(@Nullable TlsCredentials credentials, Supplier<NodeState> state) {
    FunctionCounter.builder(
            "process.cpu.seconds", SYSTEM, system -> system.getProcessCpuTime() / 1e9)
        .description("User and system CPU time")
        .register(registry);
    FunctionCounter.builder(
            "jvm.gc.seconds",
            COLLECTORS,
            collectors ->
                collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum()
                    / 1e3)
        .description("Time spent in garbage collection")
        .register(registry);
    Runtime runtime = Runtime.getRuntime();
    registerGauge(
        "jvm.heap.used.bytes",
        "Heap in use, with garbage",
        () -> runtime.totalMemory() - runtime.freeMemory());
    registerGauge("jvm.heap.max.bytes", "Heap limit", runtime::maxMemory);
    long startMillis = ManagementFactory.getRuntimeMXBean().getStartTime();
    registerGauge("process.start.time.seconds", "Start, in Unix time", () -> startMillis / 1e3);
    registerGauge("rowshard.ready", "1 if /ready succeeds", () -> state.get().ready() ? 1 : 0);
    if (credentials != null) {
      registerGauge(
          "rowshard.certificate.expiry.seconds",
          "End of the node certificate's validity, in Unix time",
          () -> credentials.getExpiry().getEpochSecond());
      registerGauge(
          "rowshard.authority.expiry.seconds",
          "End of the certificate authority's validity, in Unix time",
          () -> credentials.getAuthorityExpiry().getEpochSecond());
    }
    if (SYSTEM instanceof UnixOperatingSystemMXBean unix) {
      registerSampledGauge(
          "process.open.fds", "Open descriptors", unix::getOpenFileDescriptorCount);
      registerGauge("process.max.fds", "Descriptor limit", unix::getMaxFileDescriptorCount);
    }
  }

  void registerDiskMeters(File directory) {
    registerSampledGauge(
        "rowshard.disk.free.bytes", "Free space of the data volume", directory::getUsableSpace);
    registerSampledGauge(
        "rowshard.disk.total.bytes", "Size of the data volume", directory::getTotalSpace);
  }

  private void registerGauge(String name, String description, Supplier<Number> value) {
    Gauge.builder(name, value).description(description).register(registry);
  }

  /** Registers a value that is slow or may block, and that another thread therefore refreshes. */
  @SuppressWarnings("FutureReturnValueIgnored") // Runs until the process ends.
  private void registerSampledGauge(String name, String description, LongSupplier source) {
    AtomicLong sample = new AtomicLong(source.getAsLong());
    sampler.scheduleWithFixedDelay(
        () -> sample.set(source.getAsLong()),
        SAMPLE_INTERVAL_SECONDS,
        SAMPLE_INTERVAL_SECONDS,
        TimeUnit.SECONDS);
    registerGauge(name, description, sample::get);
  }
}
