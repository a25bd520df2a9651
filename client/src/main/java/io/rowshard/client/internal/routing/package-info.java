/** The client's copy of the cluster map, and the requests that keep it current. */
@NullMarked
package io.rowshard.client.internal.routing;

import org.jspecify.annotations.NullMarked;
