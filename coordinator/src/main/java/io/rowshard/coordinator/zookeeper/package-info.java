/** The production coordinator process, whose metadata store is an embedded ZooKeeper ensemble. */
@NullMarked
package io.rowshard.coordinator.zookeeper;

import org.jspecify.annotations.NullMarked;
