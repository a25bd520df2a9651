package io.rowshard.cli.data;

import picocli.CommandLine.Option;

/** The flag that says how row keys are written. */
public final class KeyFormat {
  @Option(
      names = "--key-encoding",
      paramLabel = "ENCODING",
      description = "Of row keys: text (default), hex or base64.")
  private ByteEncoding encoding = ByteEncoding.TEXT;

  public ByteEncoding getEncoding() {
    return encoding;
  }

  public byte[] parseArgument(String argument) {
    return encoding.parseArgument("key", argument);
  }
}
