/** The rows of each range: an off-heap memtable above immutable sorted runs. */
@NullMarked
package io.rowshard.storage;

import org.jspecify.annotations.NullMarked;
