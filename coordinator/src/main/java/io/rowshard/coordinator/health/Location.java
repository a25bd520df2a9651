package io.rowshard.coordinator.health;

/**
 * The failure domains of a server.
 *
 * @param rack empty if it has no label
 */
record Location(String machine, String rack) {}
