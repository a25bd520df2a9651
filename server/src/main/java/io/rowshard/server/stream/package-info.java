/** Serves the change streams of tables. */
@NullMarked
package io.rowshard.server.stream;

import org.jspecify.annotations.NullMarked;
