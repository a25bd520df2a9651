/** A node's settings, each declared once. */
@NullMarked
package io.rowshard.node.config;

import org.jspecify.annotations.NullMarked;
