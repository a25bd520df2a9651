package io.rowshard.simulator;

/** Unwinds the stack of a task whose process ended during one of the task's disk operations. */
final class ProcessTerminated extends Error {
  private static final long serialVersionUID = 1L;

  ProcessTerminated(String host) {
    super("the process on host " + host + " has ended");
  }
}
