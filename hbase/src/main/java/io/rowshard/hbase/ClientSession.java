package io.rowshard.hbase;

import io.rowshard.client.RowshardClient;

/** One of a connection's clients, with the state that all its tables and mutators share. */
record ClientSession(
    RowshardClient client, ActionBacklog backlog, RowSequencer sequencer, ReadLimiter readLimiter) {
  ClientSession(RowshardClient client) {
    this(client, new ActionBacklog());
  }

  private ClientSession(RowshardClient client, ActionBacklog backlog) {
    this(client, backlog, new RowSequencer(backlog), new ReadLimiter(backlog));
  }
}
