package io.rowshard.client;

/** I/O threads that several clients share. Close it after its clients. */
public final class ClientResources implements AutoCloseable {
  private ClientResources() {}

  public static ClientResources create(int ioThreadCount) {
    return new ClientResources();
  }

  @Override
  public void close() {}
}
