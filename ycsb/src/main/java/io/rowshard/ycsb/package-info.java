/** The YCSB binding. */
@NullMarked
package io.rowshard.ycsb;

import org.jspecify.annotations.NullMarked;
