/** The HBase back end of the benchmark. */
@NullMarked
package io.rowshard.benchmark.hbase;

import org.jspecify.annotations.NullMarked;
