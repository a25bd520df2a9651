package io.rowshard.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a scan.
 *
 * @param rows the rows in the scan's order; may be empty although more pages follow
 * @param nextStartKey where the next page starts, or null if the scan is complete. It replaces the
 *     start key, or the end key of a reversed scan.
 */
@SuppressWarnings("ArrayRecordComponent") // Pages are not compared.
public record RowPage(List<Row> rows, byte @Nullable [] nextStartKey) {}
