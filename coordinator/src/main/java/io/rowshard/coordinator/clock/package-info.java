/** The cluster time, which a majority of the machines' wall clocks determine. */
@NullMarked
package io.rowshard.coordinator.clock;

import org.jspecify.annotations.NullMarked;
