/**
 * The retained changes of ranges. The formats are described in docs/internals/formats/changes.md.
 */
@NullMarked
package io.rowshard.storage.change;

import org.jspecify.annotations.NullMarked;
