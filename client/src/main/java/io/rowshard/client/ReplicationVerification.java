package io.rowshard.client;

import java.util.List;

/**
 * The result of a comparison of a standby with its primary.
 *
 * @param cellCount the primary's live cells that were compared
 * @param idempotencyKeyCount the primary's idempotency keys that were compared
 * @param differenceCount the cells and idempotency keys that the standby lacks or has with another
 *     value or timestamp, and the cells that only it has
 * @param differingRowKeys the keys of up to 100 of their rows
 */
public record ReplicationVerification(
    long cellCount,
    long idempotencyKeyCount,
    long differenceCount,
    List<byte[]> differingRowKeys) {}
