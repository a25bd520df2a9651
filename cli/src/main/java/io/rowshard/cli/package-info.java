/** The {@code rowshard} command, and control of a cluster on one machine. */
@NullMarked
package io.rowshard.cli;

import org.jspecify.annotations.NullMarked;
