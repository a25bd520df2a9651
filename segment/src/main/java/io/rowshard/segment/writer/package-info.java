/** The owner's side of replicated files: it appends to the log, and writes and reads runs. */
@NullMarked
package io.rowshard.segment.writer;

import org.jspecify.annotations.NullMarked;
