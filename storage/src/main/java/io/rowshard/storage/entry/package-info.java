/** The encoding of rows that redo records, memtables and runs share, and how versions merge. */
@NullMarked
package io.rowshard.storage.entry;

import org.jspecify.annotations.NullMarked;
