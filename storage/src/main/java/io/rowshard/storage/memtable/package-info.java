/** A range's recent writes: an off-heap arena with a hash index. */
@NullMarked
package io.rowshard.storage.memtable;

import org.jspecify.annotations.NullMarked;
