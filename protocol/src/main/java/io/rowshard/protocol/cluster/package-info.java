/** What all nodes share: the cluster map, file IDs, time estimates and metrics. */
@NullMarked
package io.rowshard.protocol.cluster;

import org.jspecify.annotations.NullMarked;
