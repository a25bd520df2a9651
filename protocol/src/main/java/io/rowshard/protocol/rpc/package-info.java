/** Requests and responses over framed connections. */
@NullMarked
package io.rowshard.protocol.rpc;

import org.jspecify.annotations.NullMarked;
