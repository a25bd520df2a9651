package io.rowshard.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a scan.
 *
 * @param rows the rows in key order; may be empty although more pages follow
 * @param nextStartKey the start key of the next page, or null if the scan reached its end key
 */
@SuppressWarnings("ArrayRecordComponent") // Pages are not compared.
public record RowPage(List<Row> rows, byte @Nullable [] nextStartKey) {}
