package io.rowshard.testing.process;

/** The ports of test clusters. Test classes run one at a time, so they share one block. */
final class TestPorts {
  /** The first of 2,000 ports, below the ephemeral range. */
  static final int BASE_PORT = Integer.getInteger("rowshard.test.basePort", 24_000);

  private TestPorts() {}
}
