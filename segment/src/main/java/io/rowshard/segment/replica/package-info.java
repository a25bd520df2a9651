/** The replicas on this server's disk, which writers and recoveries reach only through RPC. */
@NullMarked
package io.rowshard.segment.replica;

import org.jspecify.annotations.NullMarked;
