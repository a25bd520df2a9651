package io.rowshard.runtime;

/** The role and name in a peer's certificate. */
public record PeerIdentity(Role role, String name) {
  /** The identity of every peer on a network without TLS. */
  public static final PeerIdentity UNAUTHENTICATED = new PeerIdentity(Role.NODE, "anonymous");

  /** Each role has the rights of the roles declared before it. */
  public enum Role {
    CLIENT,
    ADMIN,
    NODE;

    public boolean includes(Role other) {
      return compareTo(other) >= 0;
    }
  }
}
