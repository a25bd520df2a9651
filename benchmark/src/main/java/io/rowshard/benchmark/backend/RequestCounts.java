package io.rowshard.benchmark.backend;

/** Cumulative requests sent by clients, including retries. */
public record RequestCounts(long writeRequestCount, long sentBytes, long locationRequestCount) {}
