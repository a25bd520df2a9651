/** The launch of a server or coordinator process. */
@NullMarked
package io.rowshard.node;

import org.jspecify.annotations.NullMarked;
