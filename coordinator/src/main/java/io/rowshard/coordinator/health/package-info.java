/** Failure detection, and the decisions to evict a server or reduce its load. */
@NullMarked
package io.rowshard.coordinator.health;

import org.jspecify.annotations.NullMarked;
