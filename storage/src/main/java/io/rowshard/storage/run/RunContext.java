package io.rowshard.storage.run;

import io.micrometer.core.instrument.Counter;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.RunFiles;

/**
 * What a run needs in order to be read.
 *
 * @param reads counts reads of run files
 * @param readBytes counts their bytes
 * @param fragmentFetchBytes the size of one read of a large entry's fragments
 * @param unindexedReads bounds the server's reads of large entries of format version 1
 */
public record RunContext(
    EventLoop loop,
    RunFiles files,
    RunCache cache,
    Counter reads,
    Counter readBytes,
    int fragmentFetchBytes,
    ReadQueue unindexedReads) {}
