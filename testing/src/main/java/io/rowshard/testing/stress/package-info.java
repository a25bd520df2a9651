/** Expensive workloads on real processes, each measured beside a steady load on another table. */
@NullMarked
package io.rowshard.testing.stress;

import org.jspecify.annotations.NullMarked;
