/** The calls between servers, and the choice of servers for a file's replicas. */
@NullMarked
package io.rowshard.segment.peer;

import org.jspecify.annotations.NullMarked;
