/** The state of each server, as this client sees it. */
@NullMarked
package io.rowshard.client.internal.health;

import org.jspecify.annotations.NullMarked;
