package io.rowshard.client;

/**
 * A range with the load and size that its server last reported.
 *
 * @param id the number by which logs and error messages name the range
 * @param rowsPerSecond a moving average of the rows written
 * @param storedBytes one copy of the range's runs, which lack the writes since its last flush
 */
public record RangeDescription(
    long id, RangeLocation location, double rowsPerSecond, long storedBytes) {}
