/** The commands that read and write rows, singly and in files. */
@NullMarked
package io.rowshard.cli.data;

import org.jspecify.annotations.NullMarked;
