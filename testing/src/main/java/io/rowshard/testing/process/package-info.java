/**
 * Injects faults into real server and coordinator processes while clients record a history.
 *
 * <p>Every wait here is for a condition, with a timeout far above its expected duration, so a slow
 * machine does not fail a scenario.
 */
@NullMarked
package io.rowshard.testing.process;

import org.jspecify.annotations.NullMarked;
