package io.rowshard.cli.node;

import io.rowshard.protocol.Release;
import picocli.CommandLine.IVersionProvider;

/** The output of {@code --version}. */
public final class Version implements IVersionProvider {

  @Override
  public String[] getVersion() {
    return new String[] {"rowshard " + Release.VERSION};
  }
}
