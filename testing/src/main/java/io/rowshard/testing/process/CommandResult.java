package io.rowshard.testing.process;

import static com.google.common.base.Verify.verify;

/** The result of a {@code rowshard} command, whose {@code output} includes its errors. */
record CommandResult(int exitCode, String output) {
  CommandResult skipTo(String text) {
    verify(output.contains(text), "the output lacks '%s': %s", text, this);
    return new CommandResult(exitCode, output.substring(output.indexOf(text)));
  }
}
