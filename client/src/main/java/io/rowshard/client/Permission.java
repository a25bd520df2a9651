package io.rowshard.client;

/** What a client identity may do with a table when the cluster uses TLS. */
public enum Permission {
  READ,
  WRITE
}
