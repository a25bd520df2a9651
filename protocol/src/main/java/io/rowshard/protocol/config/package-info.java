/** The syntax of settings, and the settings that change in a running cluster. */
@NullMarked
package io.rowshard.protocol.config;

import org.jspecify.annotations.NullMarked;
