package io.rowshard.client.internal.read;

import io.rowshard.protocol.proto.CellSelection;
import io.rowshard.protocol.proto.ScanRequest;
import java.util.List;

/**
 * The first page of {@code [startKey, endKey)} in a scan's direction.
 *
 * @param byteLimit the approximate size at which the page ends
 * @param scanId if not 0, lets the server build the next page ahead
 */
@SuppressWarnings("ArrayRecordComponent") // Requests are not compared.
public record PageRequest(
    String table,
    byte[] startKey,
    byte[] endKey,
    CellSelection selection,
    List<ScanRequest.Exclusion> exclusions,
    boolean isReversed,
    int rowLimit,
    int byteLimit,
    long scanId) {}
