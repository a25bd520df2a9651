/** Keeps the ranges of standby tables current, from the change stream of their primary. */
@NullMarked
package io.rowshard.server.standby;

import org.jspecify.annotations.NullMarked;
