/** The write path, from the buffer to each write's outcome. */
@NullMarked
package io.rowshard.client.internal.write;

import org.jspecify.annotations.NullMarked;
