package io.rowshard.coordinator.service;

import static java.util.stream.Collectors.toSet;

import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.protocol.cluster.TableOrigins;
import io.rowshard.protocol.proto.ExpiryPause;
import java.util.Set;

/**
 * Relates a table that an earlier release restored, and that therefore has no {@code origin_name},
 * to its source. Its expiry pause starts at the time of the snapshot, if that still exists.
 */
final class LegacyOrigins {
  private LegacyOrigins() {}

  /** Returns whether an earlier release may have restored {@code table} from {@code originName}. */
  static boolean mayDescendFrom(Metadata metadata, Table table, String originName) {
    Set<Long> snapshotTimes =
        table.getInfo().getExpiryPausesList().stream()
            .filter(
                pause ->
                    pause.hasEndMillis()
                        && !pause.hasExpiredBeforeMillis()
                        && !pause.getClockStep())
            .map(ExpiryPause::getStartMillis)
            .collect(toSet());
    return !snapshotTimes.isEmpty()
        && metadata.getSnapshots().stream()
            .filter(snapshot -> snapshotTimes.contains(snapshot.getTimeMillis()))
            .flatMap(snapshot -> snapshot.tables().stream())
            .anyMatch(source -> TableOrigins.getOriginName(source.getInfo()).equals(originName));
  }

  /** Like the other overload, for the origin of {@code copy}. */
  static boolean mayDescendFrom(Metadata metadata, Table table, Table copy) {
    return mayDescendFrom(metadata, table, TableOrigins.getOriginName(copy.getInfo()));
  }
}
