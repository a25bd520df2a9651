/** The interface between the benchmark and a store, and its implementation for Rowshard. */
@NullMarked
package io.rowshard.benchmark.backend;

import org.jspecify.annotations.NullMarked;
