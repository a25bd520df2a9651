/** Replicated append-only files: the log, its recovery, and run files. */
@NullMarked
package io.rowshard.segment;

import org.jspecify.annotations.NullMarked;
