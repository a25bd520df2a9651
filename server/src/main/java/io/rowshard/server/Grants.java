package io.rowshard.server;

import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.runtime.PeerIdentity;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which tables a certificate may read and write. Admins and nodes may use every table. */
final class Grants {
  private Grants() {}

  /** Returns why {@code caller} may not read {@code table}, or null if it may. */
  static @Nullable String findReadDenial(PeerIdentity caller, TableInfo table) {
    return findDenial(caller, table, table.getOptions().getReadersList(), "read");
  }

  /** Returns why {@code caller} may not write {@code table}, or null if it may. */
  static @Nullable String findWriteDenial(PeerIdentity caller, TableInfo table) {
    return findDenial(caller, table, table.getOptions().getWritersList(), "write");
  }

  private static @Nullable String findDenial(
      PeerIdentity caller, TableInfo table, List<String> grantees, String access) {
    if (caller.role().includes(PeerIdentity.Role.ADMIN) || grantees.contains(caller.name())) {
      return null;
    }
    return "certificate '%s' has no %s grant on table '%s'"
        .formatted(caller.name(), access, table.getName());
  }
}
