package io.rowshard.storage.run;

import io.micrometer.core.instrument.Counter;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.RunFiles;

/**
 * What a run needs in order to be read.
 *
 * @param reads counts reads of run files
 * @param readBytes counts their bytes
 */
public record RunContext(
    EventLoop loop, RunFiles files, RunCache cache, Counter reads, Counter readBytes) {}
