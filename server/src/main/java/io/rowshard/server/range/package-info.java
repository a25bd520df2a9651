/**
 * The state of each range on this server, which the read path, the write path and the lifecycle
 * share.
 */
@NullMarked
package io.rowshard.server.range;

import org.jspecify.annotations.NullMarked;
