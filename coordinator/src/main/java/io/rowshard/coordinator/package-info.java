/** The coordinator: metadata, assignment, failure detection, balancing and garbage collection. */
@NullMarked
package io.rowshard.coordinator;

import org.jspecify.annotations.NullMarked;
