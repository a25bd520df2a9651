/**
 * The client's protocol logic, as state machines on an injected event loop. Not a stable API.
 *
 * <p>{@link io.rowshard.client.internal.ClientCore} is the entry point. A class is confined to the
 * event loop unless it says otherwise.
 */
@NullMarked
package io.rowshard.client.internal;

import org.jspecify.annotations.NullMarked;
