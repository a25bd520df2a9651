/** Mergeable results, and the summaries derived from them. */
@NullMarked
package io.rowshard.benchmark.report;

import org.jspecify.annotations.NullMarked;
