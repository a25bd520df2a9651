/**
 * Workloads of the cluster simulation that each have a table and a checker of their own. They cover
 * what the history checker cannot express, since its rows have one kind of write and never vanish.
 */
@NullMarked
package io.rowshard.testing.simulation.workload;

import org.jspecify.annotations.NullMarked;
