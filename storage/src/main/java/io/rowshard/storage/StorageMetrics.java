package io.rowshard.storage;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.rowshard.storage.compaction.Action;
import java.util.Locale;

/** The counters of the storage engine. File bytes are those of one replica. */
final class StorageMetrics {
  /** The counters of one kind of job that writes a run. */
  record JobCounters(Counter completions, Counter failures, Counter writtenBytes) {}

  final JobCounters flush;
  final JobCounters compaction;
  final JobCounters repair;
  final JobCounters filter;
  final Counter expiredRuns;
  final Counter continuationRuns;
  final Counter resumedMerges;
  final Counter loads;
  final Counter replayedRecords;
  final Counter reads;
  final Counter readBytes;
  final Counter copiedBlocks;
  final Counter continuedPages;
  final Counter changeFileBytes;
  final Counter copiedChangeBytes;

  private final MeterRegistry registry;

  StorageMetrics(MeterRegistry registry) {
    this.registry = registry;
    flush = registerJob("flush");
    compaction = registerJob("compaction");
    repair = registerJob("repair");
    filter =
        new JobCounters(
            registerCounter("filter.files", "Combined Bloom filters written"),
            registerCounter("filter.failures", "Failed attempts to write a combined filter"),
            registerCounter("filter.bytes", "Bytes of combined filters written"));
    expiredRuns = registerCounter("expired.runs", "Runs dropped whole because they had expired");
    continuationRuns = registerCounter("continuation.runs", "Runs of a merge after its first");
    resumedMerges = registerCounter("resumed.merges", "Failures after which a merge kept its runs");
    loads = registerCounter("loads", "Batched reads of runs for increments and appends");
    replayedRecords = registerCounter("replayed.records", "Redo records repeated in recovery");
    reads = registerCounter("run.reads", "Reads of run files");
    readBytes = registerCounter("run.read.bytes", "Bytes read from run files");
    copiedBlocks = registerCounter("copied.blocks", "Blocks that merges did not compress again");
    changeFileBytes =
        registerCounter("change.flush.bytes", "Bytes of change files written by flushes");
    copiedChangeBytes =
        registerCounter("change.copy.bytes", "Bytes of change files written by merges and repairs");
    continuedPages = registerCounter("continued.pages", "Pages of large rows after their first");
  }

  void countMerge(Action.Kind kind) {
    Counter.builder("rowshard.storage.merges")
        .description("Merges started, by the rule that chose them")
        .tag("rule", kind.name().toLowerCase(Locale.ROOT))
        .register(registry)
        .increment();
  }

  private JobCounters registerJob(String job) {
    return new JobCounters(
        registerCounter(job + ".runs", "Runs written by " + job),
        registerCounter(job + ".failures", "Failed attempts of " + job),
        registerCounter(job + ".bytes", "Bytes of runs written by " + job));
  }

  private Counter registerCounter(String name, String description) {
    return Counter.builder("rowshard.storage." + name).description(description).register(registry);
  }
}
