/** The server's calls to the coordinators, and its durable record of their cluster. */
@NullMarked
package io.rowshard.server.cluster;

import org.jspecify.annotations.NullMarked;
