package io.rowshard.coordinator.service;

import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.coordinator.placement.Assigner;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Orders the registrations at the start of a term. The first servers to fail in an outage are
 * evicted. Their ranges can go back to them only if they register before the new owners do, so
 * those wait, for at most the stall timeout of the term. The silence timeout does not extend that,
 * because the ranges of every waiting server are unavailable, and an evicted one may never return.
 */
public final class RegistrationQueue {
  private record Registration(Set<Server> evictedOwners, Runnable action) {}

  private final EventLoop loop;
  private final Metadata metadata;
  private final Assigner assigner;
  private final long deadlineNanos;
  private final Map<String, Registration> registrationsByAddress = new LinkedHashMap<>();

  public RegistrationQueue(
      EventLoop loop, CoordinatorConfig config, Metadata metadata, Assigner assigner) {
    this.loop = loop;
    this.metadata = metadata;
    this.assigner = assigner;
    deadlineNanos = config.stallTimeoutNanos();
  }

  /** Runs {@code action} now or later, unless the same server sends another request before that. */
  public void addRegistration(ServerInfo info, Runnable action) {
    Server server = metadata.getServer(info.getClientAddress());
    Set<Server> evictedOwners =
        server == null || isExpired() ? Set.of() : assigner.findEvictedOwners(server);
    registrationsByAddress.remove(info.getClientAddress());
    if (evictedOwners.isEmpty()) {
      action.run();
    } else {
      registrationsByAddress.put(info.getClientAddress(), new Registration(evictedOwners, action));
    }
  }

  /** Call this before each evaluation of health, which would evict a server that still waits. */
  public void runDueRegistrations() {
    for (var entry : List.copyOf(registrationsByAddress.entrySet())) {
      Registration registration = entry.getValue();
      if (isExpired()
          || registration.evictedOwners().stream().allMatch(owner -> owner.log != null)) {
        registrationsByAddress.remove(entry.getKey());
        registration.action().run();
      }
    }
  }

  private boolean isExpired() {
    return loop.getMonotonicNanos() >= deadlineNanos;
  }
}
