package io.rowshard.runtime;

/** The role and name in a peer's certificate. */
public record PeerIdentity(Role role, String name) {
  /** The identity of every peer on a network without TLS. */
  public static final PeerIdentity UNAUTHENTICATED = new PeerIdentity(Role.NODE, "anonymous");

  /** Each role has the rights of those declared before it, except that a client is no monitor. */
  public enum Role {
    /** Reads only metrics and health. */
    MONITOR,
    CLIENT,
    ADMIN,
    NODE;

    public boolean includes(Role other) {
      return this == CLIENT ? other == CLIENT : compareTo(other) >= 0;
    }
  }
}
