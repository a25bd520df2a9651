package io.rowshard.client.internal.admin;

import static java.util.Objects.requireNonNullElse;

import io.rowshard.protocol.proto.PurgeStatus;
import java.time.Instant;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Explains why a purge that has ended is incomplete. */
final class PurgeRemainders {
  private PurgeRemainders() {}

  /** Returns what may still hold purged data, or null if the purge is complete. */
  static @Nullable String describeRemainder(PurgeStatus status) {
    StringJoiner remainders = new StringJoiner("; ");
    String own = describeClusterRemainder(status);
    if (own != null) {
      remainders.add(own);
    }
    if (status.getFormerPeerAddressesCount() > 0) {
      remainders.add(
          "the cluster at %s may still hold purged data, because its replication has ended since the purge began; purge the table there unless that cluster is gone, and then here without --resume"
              .formatted(String.join(",", status.getFormerPeerAddressesList())));
    } else if (status.getStandbyIncomplete()) {
      remainders.add(
          "in the standby's cluster, "
              + requireNonNullElse(
                  describeClusterRemainder(status.getStandby()),
                  "a snapshot, an unreachable server or a delete marker may still hold purged data"));
    }
    return remainders.length() == 0 ? null : remainders.toString();
  }

  private static @Nullable String describeClusterRemainder(PurgeStatus status) {
    StringJoiner holders = new StringJoiner(" and ");
    if (status.getSnapshotNamesCount() > 0) {
      holders.add("the snapshots " + status.getSnapshotNamesList());
    }
    if (status.getUnreachableServersCount() > 0) {
      holders.add("the unreachable servers " + status.getUnreachableServersList());
    }
    if (status.getMarkersExpiryMillis() != 0) {
      holders.add(
          "the table's delete markers, which must hide delayed puts until %s,"
              .formatted(Instant.ofEpochMilli(status.getMarkersExpiryMillis())));
    } else if (status.getPrecedesExpiry()
        && !status.getStandbyIncomplete()
        && !status.getPrecedesFamilyDeletion()) {
      holders.add(
          "the table, whose expiry has not caught up with the clocks since an outage (see 'rowshard confirm-time'),");
    }
    if (status.getPendingFamilyNamesCount() > 0) {
      holders.add(
          "the HBase families %s, whose deletion is unfinished (repeat deleteColumnFamily unless it is still running),"
              .formatted(status.getPendingFamilyNamesList()));
    } else if (status.getPrecedesFamilyDeletion()) {
      holders.add("an HBase family whose deletion ended after the start of the purge");
    }
    if (holders.length() == 0) {
      return null;
    }
    String remainder = holders + " may still hold purged data";
    return status.getUnknownOriginTableNamesCount() == 0
        ? remainder
        : "%s; the restored tables %s count as copies of every table, until you name their sources with 'table alter TABLE --origin NAME' (in Java, declareTableOrigin)"
            .formatted(remainder, status.getUnknownOriginTableNamesList());
  }
}
