package io.rowshard.server;

import io.netty.buffer.ByteBuf;

/** The random identity of one client. */
record SessionId(long high, long low) {
  static SessionId read(ByteBuf source) {
    return new SessionId(source.readLong(), source.readLong());
  }

  void write(ByteBuf target) {
    target.writeLong(high).writeLong(low);
  }
}
