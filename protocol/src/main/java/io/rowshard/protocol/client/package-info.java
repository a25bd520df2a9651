/** The flat encodings of writes, their outcomes and rows, between clients and servers. */
@NullMarked
package io.rowshard.protocol.client;

import org.jspecify.annotations.NullMarked;
