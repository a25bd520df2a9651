/**
 * Records what clients sent and received, and checks the record against the promises in {@code
 * docs/reference/guarantees.md}.
 *
 * <p>A {@link io.rowshard.testing.history.Workload} gives each row at most 62 writes and encodes
 * them so that every value read identifies the writes that produced it. Checking linearizability
 * then needs no search. Nothing here reads a clock or starts a thread, so the simulation and the
 * real-process suite share this package.
 */
@NullMarked
package io.rowshard.testing.history;

import org.jspecify.annotations.NullMarked;
