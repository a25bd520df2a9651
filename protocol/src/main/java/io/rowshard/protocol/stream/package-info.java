/** What clients, servers and coordinators share about change streams. */
@NullMarked
package io.rowshard.protocol.stream;

import org.jspecify.annotations.NullMarked;
