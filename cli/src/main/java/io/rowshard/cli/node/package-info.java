/** Runs one server or coordinator: its settings, JVM options and monitoring endpoint. */
@NullMarked
package io.rowshard.cli.node;

import org.jspecify.annotations.NullMarked;
