/** The read path: gets and scan pages. */
@NullMarked
package io.rowshard.server.read;

import org.jspecify.annotations.NullMarked;
