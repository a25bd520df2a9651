/** The clock, threads, network and disk that every state machine receives by injection. */
@NullMarked
package io.rowshard.runtime;

import org.jspecify.annotations.NullMarked;
