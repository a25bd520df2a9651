package io.rowshard.client;

/**
 * A table as {@link SchemaAdmin} reads it.
 *
 * @param version rises with every change of the table's entry in the cluster map
 * @param schema empty if the table has none
 * @param originName the name of the first table in a restored table's chain of restores, and
 *     otherwise the table's own
 * @param originTableId that table's ID, or 0 if an earlier release made a snapshot in the chain
 * @param originIdLimit if not 0, an unknown {@code originTableId} is below this
 */
@SuppressWarnings("ArrayRecordComponent") // Each read returns its own copy.
public record TableState(
    TableDescription description,
    long version,
    byte[] schema,
    String originName,
    int originTableId,
    int originIdLimit) {}
