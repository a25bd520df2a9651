package io.rowshard.protocol.rpc;

import io.rowshard.runtime.PeerIdentity.Role;

/**
 * One kind of call.
 *
 * @param id the wire identifier, 1 to 127, unique on a port
 * @param requiredRole the least role that may make the call
 * @param maxRequestBytes a larger request is refused unparsed, because a protobuf message can take
 *     dozens of times its encoding in heap
 */
public record Method<Q, R>(
    int id,
    String name,
    Role requiredRole,
    Codec<Q> requestCodec,
    Codec<R> responseCodec,
    int maxRequestBytes) {
  /** Creates a method between nodes, whose requests are limited only by the port's frame size. */
  public Method(
      int id, String name, Role requiredRole, Codec<Q> requestCodec, Codec<R> responseCodec) {
    this(id, name, requiredRole, requestCodec, responseCodec, Integer.MAX_VALUE);
  }
}
