/** Gets and scans. */
@NullMarked
package io.rowshard.client.internal.read;

import org.jspecify.annotations.NullMarked;
