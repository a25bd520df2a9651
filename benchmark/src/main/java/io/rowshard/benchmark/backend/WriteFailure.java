package io.rowshard.benchmark.backend;

import java.util.function.Supplier;

/**
 * A write that was not reported as saved.
 *
 * @param resolver asks the store for the outcome of an {@code UNKNOWN} write; it blocks
 */
public record WriteFailure(Outcome outcome, Throwable cause, Supplier<Outcome> resolver) {}
