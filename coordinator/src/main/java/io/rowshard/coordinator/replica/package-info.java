/** Evidence that replicas exist, and the commands with which an operator gives them up. */
@NullMarked
package io.rowshard.coordinator.replica;

import org.jspecify.annotations.NullMarked;
