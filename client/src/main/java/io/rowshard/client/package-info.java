/** The Rowshard client. Start with {@link io.rowshard.client.RowshardClient}. */
@NullMarked
package io.rowshard.client;

import org.jspecify.annotations.NullMarked;
