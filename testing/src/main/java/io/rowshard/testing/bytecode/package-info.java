/** Rewrites the production classes as they load, so that the product holds no code for tests. */
@NullMarked
package io.rowshard.testing.bytecode;

import org.jspecify.annotations.NullMarked;
