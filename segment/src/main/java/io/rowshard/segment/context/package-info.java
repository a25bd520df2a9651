/** The configuration, event loop, allocator and counters that all parts of the module share. */
@NullMarked
package io.rowshard.segment.context;

import org.jspecify.annotations.NullMarked;
