/** Registers the server in the cluster, and follows and serves the cluster map. */
@NullMarked
package io.rowshard.server.membership;

import org.jspecify.annotations.NullMarked;
