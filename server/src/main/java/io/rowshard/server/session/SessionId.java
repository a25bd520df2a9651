package io.rowshard.server.session;

import io.netty.buffer.ByteBuf;

/** The random identity of one client. */
public record SessionId(long high, long low) {
  public static SessionId read(ByteBuf source) {
    return new SessionId(source.readLong(), source.readLong());
  }

  public void write(ByteBuf target) {
    target.writeLong(high).writeLong(low);
  }
}
