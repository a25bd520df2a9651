package io.rowshard.protocol;

import java.util.Objects;

/** Identifies the running release of Rowshard. */
public final class Release {
  /** The version in the jar's manifest, with the commit on a node: {@code 1.2.3+0793b80a}. */
  public static final String VERSION =
      Objects.requireNonNullElse(
          Release.class.getPackage().getImplementationVersion(), "unpackaged");

  private Release() {}
}
