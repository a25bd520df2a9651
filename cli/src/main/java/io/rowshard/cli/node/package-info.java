/** The commands that run a node. */
@NullMarked
package io.rowshard.cli.node;

import org.jspecify.annotations.NullMarked;
