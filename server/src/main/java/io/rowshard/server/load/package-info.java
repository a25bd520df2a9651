/** Attributes a server's load to tables, rows and clients. */
@NullMarked
package io.rowshard.server.load;

import org.jspecify.annotations.NullMarked;
