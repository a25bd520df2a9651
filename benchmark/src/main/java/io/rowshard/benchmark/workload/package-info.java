/** What is written. Every write is a pure function of the workload, a client and an index. */
@NullMarked
package io.rowshard.benchmark.workload;

import org.jspecify.annotations.NullMarked;
