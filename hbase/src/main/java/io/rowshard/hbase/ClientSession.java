package io.rowshard.hbase;

import io.rowshard.client.RowshardClient;

/** One of a connection's clients, with the state that all its tables and mutators share. */
record ClientSession(RowshardClient client, RowSequencer sequencer, ReadLimiter readLimiter) {
  ClientSession(RowshardClient client) {
    this(client, new RowSequencer(), new ReadLimiter());
  }
}
