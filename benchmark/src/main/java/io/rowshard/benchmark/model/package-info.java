/** Predicts the cost of retained data from the production compaction policy and unit costs. */
@NullMarked
package io.rowshard.benchmark.model;

import org.jspecify.annotations.NullMarked;
