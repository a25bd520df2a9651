/** A node's HTTP endpoint: readiness, metrics and the status page. */
@NullMarked
package io.rowshard.node.http;

import org.jspecify.annotations.NullMarked;
