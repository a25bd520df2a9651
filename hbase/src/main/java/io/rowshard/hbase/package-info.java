/** HBase 2.x's blocking client API on Rowshard. See docs/hbase.md. */
@NullMarked
package io.rowshard.hbase;

import org.jspecify.annotations.NullMarked;
