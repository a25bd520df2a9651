/**
 * Decides which runs to drop or merge, without I/O. docs/internals/storage.md describes the rules.
 */
@NullMarked
package io.rowshard.storage.compaction;

import org.jspecify.annotations.NullMarked;
