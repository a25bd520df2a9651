/** The choice of each range's owner. */
@NullMarked
package io.rowshard.coordinator.placement;

import org.jspecify.annotations.NullMarked;
