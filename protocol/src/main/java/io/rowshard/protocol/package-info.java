/** The messages that clients, servers and coordinators exchange. */
@NullMarked
package io.rowshard.protocol;

import org.jspecify.annotations.NullMarked;
