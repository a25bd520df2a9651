package io.rowshard.client;

import java.util.Set;
import java.util.SortedMap;

/**
 * A table's name and settings.
 *
 * @param grants the permissions of each client identity
 */
public record TableDescription(
    String name, TableOptions options, SortedMap<String, Set<Permission>> grants) {}
