/** Comparison of stored rows with the recorded outcomes of the writes. */
@NullMarked
package io.rowshard.benchmark.verify;

import org.jspecify.annotations.NullMarked;
