/** Administrative calls. */
@NullMarked
package io.rowshard.client.internal.admin;

import org.jspecify.annotations.NullMarked;
