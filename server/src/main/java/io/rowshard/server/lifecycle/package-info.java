/** Opens, recovers, splits and releases the ranges of one log. */
@NullMarked
package io.rowshard.server.lifecycle;

import org.jspecify.annotations.NullMarked;
