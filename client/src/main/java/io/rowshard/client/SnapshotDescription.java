package io.rowshard.client;

import java.time.Instant;
import java.util.List;

/**
 * A snapshot in the cluster.
 *
 * @param time at most a few seconds before the cut, while the cluster's clocks agree
 * @param isComplete false while it is being created
 * @param isDamaged whether {@link Admin#acceptDataLoss} has removed some of its data
 */
public record SnapshotDescription(
    String name, List<String> tables, Instant time, boolean isComplete, boolean isDamaged) {}
