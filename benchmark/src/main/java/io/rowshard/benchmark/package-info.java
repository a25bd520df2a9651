/** The {@code bench} command: options, processes and the phases of a run. */
@NullMarked
package io.rowshard.benchmark;

import org.jspecify.annotations.NullMarked;
