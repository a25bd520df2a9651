package io.rowshard.client;

import java.util.Set;
import java.util.SortedMap;

/**
 * A table's name and settings.
 *
 * @param id never reused: a table that is dropped and created again has a higher ID
 * @param grants the permissions of each client identity
 */
public record TableDescription(
    int id, String name, TableOptions options, SortedMap<String, Set<Permission>> grants) {}
