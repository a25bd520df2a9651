/** The metadata of one term: its records, their indexes, and their commit to the store. */
@NullMarked
package io.rowshard.coordinator.metadata;

import org.jspecify.annotations.NullMarked;
