/** Cursors and readers of change streams. */
@NullMarked
package io.rowshard.client.internal.stream;

import org.jspecify.annotations.NullMarked;
