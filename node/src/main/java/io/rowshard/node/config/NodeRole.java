package io.rowshard.node.config;

import java.util.Locale;

/** The two kinds of process in a cluster. */
public enum NodeRole {
  SERVER,
  COORDINATOR;

  /** Returns the role's command name. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
