package io.rowshard.benchmark.verify;

import io.rowshard.benchmark.backend.Outcome;

/** A put and its outcome. Times are values of {@link System#nanoTime}. */
public record CompletedPut(
    long writeId, Outcome outcome, long scheduledNanos, long completedNanos) {}
