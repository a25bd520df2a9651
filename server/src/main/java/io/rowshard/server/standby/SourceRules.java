package io.rowshard.server.standby;

import io.rowshard.protocol.cluster.TableExpiry;
import io.rowshard.protocol.proto.ReadChangesResponse;
import io.rowshard.protocol.proto.TableInfo;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a standby's rows from getting ahead of its table's entry. Servers copy the rows, but
 * coordinators copy the entry, and their link can fail alone.
 */
public final class SourceRules {
  private SourceRules() {}

  /** Adds the rules of the primary's {@code table} to a response for its standby. */
  public static void addRules(
      ReadChangesResponse.Builder response, TableInfo table, long expiryTimeMillis) {
    response
        .setExpiryTimeMillis(expiryTimeMillis)
        .setRowCutoffMillis(TableExpiry.computeRowCutoffMillis(table, expiryTimeMillis))
        .setKeyCutoffMillis(TableExpiry.computeKeyCutoffMillis(table, expiryTimeMillis));
    if (table.getReplication().getSchemaPosition() == 0) {
      response.setSchemaChecksum(computeSchemaChecksum(table));
    }
  }

  /** Returns the rule of {@code response} that {@code standby} lacks, or null. */
  static @Nullable String findMissingRule(ReadChangesResponse response, TableInfo standby) {
    if (response.hasSchemaChecksum()
        && response.getSchemaChecksum() != computeSchemaChecksum(standby)) {
      return "schema";
    }
    // The standby would return a cell that the primary has expired, beside later writes.
    return response.getExpiryTimeMillis() != 0
            && response.getRowCutoffMillis()
                > TableExpiry.computeRowCutoffMillis(standby, response.getExpiryTimeMillis())
        ? "time to live"
        : null;
  }

  /**
   * Returns the primary's row cutoff at {@code response}. Release 0.3.0 sends none, and the
   * mirrored expiry time lags by up to a minute. Reads fail while the spans of a range differ that
   * much, so the cutoff of the primary's other servers counts too.
   *
   * @param earlierCutoffMillis the highest that any server had sent before the request, or 0
   */
  static long chooseRowCutoffMillis(
      ReadChangesResponse response,
      TableInfo standby,
      long watermarkMillis,
      long earlierCutoffMillis) {
    if (response.hasRowCutoffMillis()) {
      return response.getRowCutoffMillis();
    }
    long timeMillis = Math.min(watermarkMillis, standby.getReplication().getRetentionTimeMillis());
    return Math.max(earlierCutoffMillis, TableExpiry.computeRowCutoffMillis(standby, timeMillis));
  }

  private static int computeSchemaChecksum(TableInfo table) {
    CRC32C checksum = new CRC32C();
    checksum.update(table.getSchema().asReadOnlyByteBuffer());
    return (int) checksum.getValue();
  }
}
