package io.rowshard.protocol.rpc;

import io.rowshard.runtime.PeerIdentity.Role;

/**
 * One kind of call.
 *
 * @param id the wire identifier, 1 to 127, unique on a port
 * @param requiredRole the least role that may make the call
 */
public record Method<Q, R>(
    int id, String name, Role requiredRole, Codec<Q> requestCodec, Codec<R> responseCodec) {}
