/**
 * Admission control: which work gets memory and CPU time, and when refused work should be retried.
 */
@NullMarked
package io.rowshard.server.admission;

import org.jspecify.annotations.NullMarked;
