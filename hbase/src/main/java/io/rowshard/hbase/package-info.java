/** HBase 2.x's blocking client API on Rowshard. See docs/guide/hbase.md. */
@NullMarked
package io.rowshard.hbase;

import org.jspecify.annotations.NullMarked;
