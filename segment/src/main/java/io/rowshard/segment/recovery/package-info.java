/** Fences a closed log's segments, decides their lengths and reads their records. */
@NullMarked
package io.rowshard.segment.recovery;

import org.jspecify.annotations.NullMarked;
