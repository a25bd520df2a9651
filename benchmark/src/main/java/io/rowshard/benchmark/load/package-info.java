/** Load generation and measurement. */
@NullMarked
package io.rowshard.benchmark.load;

import org.jspecify.annotations.NullMarked;
