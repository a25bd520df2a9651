/** The commands that administer tables, ranges and servers. */
@NullMarked
package io.rowshard.cli.admin;

import org.jspecify.annotations.NullMarked;
