/** The write path: from a request to the memtable and the log, and from there to runs. */
@NullMarked
package io.rowshard.server.write;

import org.jspecify.annotations.NullMarked;
