package io.rowshard.node.config;

/** A missing, malformed or inconsistent setting. The command exits as for a usage error. */
public final class ConfigException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ConfigException(String message) {
    super(message);
  }
}
