package io.rowshard.node.config;

import com.google.common.collect.ImmutableList;
import io.rowshard.node.NodeLogProvider;
import io.rowshard.server.ServerConfig;
import java.util.ArrayList;
import java.util.List;

/** Derives the options of a node's JVM from its settings. */
final class JavaOptions {
  private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");
  private static final long MAX_NEW_SIZE_MEBIBYTES = 160;

  /**
   * Before JDK 21, G1 never moves a large array, so the copies of a few large cells can fragment a
   * smaller heap until it fails while half empty.
   */
  private static final long MIN_G1_SERVER_HEAP_MEBIBYTES = 320;

  static final ImmutableList<String> SUPERVISOR_OPTIONS =
      ImmutableList.of(
          "-Xmx64m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData");

  private JavaOptions() {}

  static List<String> derive(NodeRole role, SettingValues values) {
    long memoryMebibytes = values.get(Settings.MEMORY) >> 20;
    List<String> extraOptions = values.find(Settings.JAVA_OPTIONS).orElse(List.of());
    List<String> options = new ArrayList<>();
    if (role == NodeRole.SERVER) {
      addServerMemoryOptions(options, memoryMebibytes);
      addServerCompilerOptions(options);
    } else {
      // In a small cluster the optimizing compiler costs more CPU than it saves. Above about 500
      // servers, set -XX:TieredStopAtLevel=4. See journal/design/coordinator/coordinator-scale.md.
      options.add("-XX:TieredStopAtLevel=1");
      options.add("-Xms64m");
      options.add("-Xmx" + getCoordinatorHeapMebibytes(values) + "m");
    }
    // The JVM refuses two collectors.
    if (extraOptions.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      addCollectorOptions(options, role, memoryMebibytes);
    }
    options.add("-XX:+ExitOnOutOfMemoryError");
    // A busy disk would stall safepoints on the counters' file, and their sampler wakes every 50
    // ms.
    options.add("-XX:-UsePerfData");
    options.add("--enable-native-access=ALL-UNNAMED");
    options.add("-Dsun.misc.unsafe.memory.access=allow");
    // By default, a node that restarts with another IP address is unreachable for up to 30 s.
    options.add("-Dsun.net.inetaddr.ttl=1");
    // No client resumes a TLS session, and each would get two tickets that hold its certificates.
    options.add("-Djdk.tls.server.enableSessionTicketExtension=false");
    options.add("-Djdk.nio.maxCachedBufferSize=1048576");
    options.add("-Dio.netty.leakDetection.level=disabled");
    options.add("-Dslf4j.provider=" + NodeLogProvider.class.getName());
    options.add("-Dslf4j.internal.verbosity=WARN");
    options.add("-Dorg.slf4j.simpleLogger.log.io.rowshard=" + values.get(Settings.LOG_LEVEL));
    options.addAll(extraOptions);
    return options;
  }

  static long getCoordinatorHeapMebibytes(SettingValues values) {
    return (values.get(Settings.MEMORY) >> 20) * 3 / 4;
  }

  private static long getServerHeapMebibytes(long memoryMebibytes) {
    return ServerConfig.computeHeapBytes(memoryMebibytes << 20) >> 20;
  }

  private static void addCollectorOptions(
      List<String> options, NodeRole role, long memoryMebibytes) {
    long serverHeapMebibytes = getServerHeapMebibytes(memoryMebibytes);
    if (role == NodeRole.SERVER && serverHeapMebibytes < MIN_G1_SERVER_HEAP_MEBIBYTES) {
      options.add("-XX:+UseSerialGC");
      return;
    }
    options.add("-XX:+UseG1GC");
    options.add("-XX:MaxGCPauseMillis=20");
    // The JVM would size its thread pools by the whole machine.
    options.add("-XX:ParallelGCThreads=" + Math.min(8, 2 + memoryMebibytes / 4096));
    if (role == NodeRole.SERVER) {
      // Much of a pause scans the connections' cards, however small the young generation is. G1
      // would shrink it in vain, and pause every second.
      long newSizeMebibytes = Math.min(MAX_NEW_SIZE_MEBIBYTES, serverHeapMebibytes / 4);
      options.add("-XX:NewSize=" + newSizeMebibytes + "m");
    }
  }

  private static void addServerMemoryOptions(List<String> options, long memoryMebibytes) {
    // The memtables' values and the network buffers are direct and bound themselves, so the limit
    // on direct memory only catches a leak.
    long heapMebibytes = getServerHeapMebibytes(memoryMebibytes);
    options.add("-Xms" + heapMebibytes + "m");
    options.add("-Xmx" + heapMebibytes + "m");
    options.add("-XX:MaxDirectMemorySize=" + Math.max(1024, memoryMebibytes) + "m");
    // A recovery doubles the heap in use, and its page faults would otherwise fall in GC pauses.
    options.add("-XX:+AlwaysPreTouch");
    if (IS_LINUX) {
      options.add("-XX:+UseTransparentHugePages");
    }
    if (Runtime.version().feature() < 20) {
      // A backlog dirties the same cards repeatedly, so they are refined once, in the pause.
      options.add("-XX:-G1UseAdaptiveConcRefinement");
      options.add("-XX:G1ConcRefinementGreenZone=1024");
    }
    if (Runtime.version().feature() < 22) {
      // LZ4's native calls block collections. By default, an allocation that is blocked three
      // times throws OutOfMemoryError, even if the heap is mostly garbage. Later JDKs pin arrays.
      options.add("-XX:+UnlockDiagnosticVMOptions");
      options.add("-XX:GCLockerRetryAllocationCount=100");
    }
  }

  /**
   * Keeps a failover, which runs code that has never run, from delaying other requests. See
   * journal/design/failover/failover-latency.md.
   */
  private static void addServerCompilerOptions(List<String> options) {
    // Compiled code keeps its untaken branches, so the first refusal does not discard it.
    options.add("-XX:PerMethodTrapLimit=0");
    options.add("-XX:PerBytecodeTrapLimit=0");
    // Smaller compilations are cheaper, and the code is no slower.
    options.add("-XX:InlineSmallCode=1000");
    options.add("-XX:MaxInlineLevel=9");
    options.add("-XX:FreqInlineSize=150");
    options.add("-XX:CICompilerCount=2");
    // Code that collects a profile takes twice the CPU, until the optimizing compiler replaces it.
    // So a method starts to collect one only if that compiler has no queue, and checks this seldom,
    // which puts the hottest methods first. See journal/design/runtime/compilation-order.md.
    options.add("-XX:Tier3DelayOn=0");
    options.add("-XX:Tier3DelayOff=0");
    options.add("-XX:Tier2InvokeNotifyFreqLog=16");
    options.add("-XX:Tier2BackedgeNotifyFreqLog=19");
  }
}
