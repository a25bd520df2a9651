/** The gRPC gateway, which serves {@code gateway.proto} through the Java client. */
@NullMarked
package io.rowshard.gateway;

import org.jspecify.annotations.NullMarked;
