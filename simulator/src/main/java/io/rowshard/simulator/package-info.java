/**
 * The runtime interfaces on one thread and a virtual clock, deterministic from a seed, with fault
 * injection. Start at {@link io.rowshard.simulator.Simulation}.
 */
@NullMarked
package io.rowshard.simulator;

import org.jspecify.annotations.NullMarked;
