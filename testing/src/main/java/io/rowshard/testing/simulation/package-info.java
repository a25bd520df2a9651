/**
 * Runs the production client, server and coordinator classes on the simulator, under seeded load
 * and faults. Start at {@link io.rowshard.testing.simulation.ClusterSimulation}.
 */
@NullMarked
package io.rowshard.testing.simulation;

import org.jspecify.annotations.NullMarked;
