/** Immutable sorted files. The format is described in docs/internals/formats/run.md. */
@NullMarked
package io.rowshard.storage.run;

import org.jspecify.annotations.NullMarked;
