/** The backup format, its stores, and the jobs that direct the servers in a backup or restore. */
@NullMarked
package io.rowshard.backup;

import org.jspecify.annotations.NullMarked;
