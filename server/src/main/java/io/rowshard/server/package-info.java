/** The storage server: the write path, sessions and the range lifecycle. */
@NullMarked
package io.rowshard.server;

import org.jspecify.annotations.NullMarked;
