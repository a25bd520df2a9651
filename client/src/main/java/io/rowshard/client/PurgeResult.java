package io.rowshard.client;

import java.util.List;

/**
 * The result of a complete purge.
 *
 * @param removedServers the addresses of the stopped servers that are decommissioned or declared
 *     lost; their disks are no longer part of the cluster, and may still hold purged data
 */
public record PurgeResult(List<String> removedServers) {}
