package io.rowshard.client;

import java.util.SortedMap;

/**
 * The current metrics of one server or coordinator process.
 *
 * @param role {@code "server"} or {@code "coordinator"}
 * @param address {@code host:port}; for a server, the address that clients use
 * @param incarnation changes when the process restarts, and its counters with it
 * @param values counters and gauges by name; {@code process.cpu.seconds} is user plus system time
 */
public record NodeMetrics(
    String role, String address, long incarnation, SortedMap<String, Double> values) {}
