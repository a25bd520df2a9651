package io.rowshard.client;

/**
 * A table as {@link SchemaAdmin} reads it.
 *
 * @param version rises with every change of the table's entry in the cluster map
 * @param schema empty if the table has none
 * @param isRestored whether the table was created from a snapshot or backup
 */
@SuppressWarnings("ArrayRecordComponent") // Each read returns its own copy.
public record TableState(
    TableDescription description, long version, byte[] schema, boolean isRestored) {}
