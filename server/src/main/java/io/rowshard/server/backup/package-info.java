/** The copying of runs to and from backups. */
@NullMarked
package io.rowshard.server.backup;

import org.jspecify.annotations.NullMarked;
