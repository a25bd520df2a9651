package io.rowshard.testing.simulation;

/** The faults that {@link FaultInjector} injects. Each ends by itself, except a lost server. */
public enum FaultType {
  SERVER_KILL,
  SERVER_POWER_LOSS,
  /** A kill or power loss between two disk operations of one background task. */
  CRASH_IN_DISK_TASK,
  /** A crash of the new owner or the coordinator just after a range is assigned or opened. */
  CRASH_IN_RANGE_TRANSITION,
  /** A server's disk is slow, so that flushes overlap commits. It crashes as one is committed. */
  CRASH_AFTER_FLUSH_COMMIT,
  /** Reads follow writes that reach no follower. Then the server and all writers crash. */
  CRASH_AFTER_READ,
  TWO_SERVER_POWER_LOSS,
  CLUSTER_POWER_LOSS,
  /** One server or all get SIGTERM, at different times, and may lose power before they exit. */
  CLEAN_STOP,
  SERVER_PAUSE,
  /** A server and its disk never return. */
  SERVER_LOSS,
  EMPTY_DISK,
  OLD_DISK,
  BIT_FLIPS,
  /** Up to three servers lose their shards of coded runs. */
  SHARD_LOSS,
  /** A server runs on an empty directory, and later gets its own back. */
  UNMOUNTED_DISK,
  /** A server runs on a directory of another cluster, and later gets its own back. */
  FOREIGN_DISK,
  /** All servers restart, each with an intact, old, corrupt, empty or unmounted disk. */
  MIXED_DISK_FAULTS,
  DISK_ERRORS,
  FULL_DISK,
  SLOW_DISK,
  COORDINATOR_CRASH,
  COORDINATOR_PAUSE,
  ALL_COORDINATORS_CRASH,
  /** Another coordinator is elected while the active one keeps running. */
  TERM_LOSS,
  METADATA_UNKNOWN_RESULTS,
  SLOW_METADATA,
  /** A server is cut off from all other nodes, but not from every client. */
  SERVER_ISOLATION,
  /**
   * A server is evicted while it still reaches its followers and clients, so only a fence stops it.
   */
  FALSE_SUSPICION,
  /**
   * Like {@link #FALSE_SUSPICION}, but the fences arrive late, and some clients reach only the old
   * owner and others only the new ones. A new owner may crash before it has fenced.
   */
  DELAYED_FENCE,
  /**
   * A server crashes, and its log cannot be read for a while. Meanwhile, the owners that have
   * pending records crash, are suspected, or cannot commit their opens.
   */
  DELAYED_REPLAY,
  /**
   * A server's last groups reach one follower, and it loses power. Its successors hear different
   * followers first, and each crashes soon after it has opened a range without a flush.
   */
  DIVERGENT_TAIL,
  /**
   * Like {@link #DIVERGENT_TAIL}, but a successor loses power while it cannot sync the tail's copy
   * or commit the open, or during either.
   */
  CRASH_IN_TAIL_COPY,
  /**
   * After such a failover, a range with an unflushed replay is moved, split or flushed, or its
   * flush is held. Its owner crashes, often just after it has committed another manifest.
   */
  DELAYED_FIRST_FLUSH,
  /** A server is lost, and all others lose power once a range has opened without a flush. */
  RESTART_AFTER_SERVER_LOSS,
  /** Some owners receive the requests of each snapshot late. */
  DELAYED_CAPTURE,
  /** A server cannot reach the coordinators, but everyone else reaches it. */
  COORDINATORS_UNREACHABLE,
  PARTITION,
  ONE_WAY_PARTITION,
  /** The servers of one rack reach only each other. */
  RACK_PARTITION,
  SLOW_NETWORK,
  /** Single packets from and to one machine arrive only after their retransmission. */
  PACKET_LOSS,
  /** Two nodes swap their IP addresses, and some machines keep the old DNS records for a while. */
  ADDRESS_SWAP,
  CONNECTION_RESETS,
  /** Connections from one machine silently stop delivering, which loses requests and replies. */
  FRAME_LOSS,
  /** Single connections stall, and deliver long after their requests were retried on others. */
  LATE_FRAMES,
  /**
   * A writer crashes, and its last requests arrive seconds later. No later write of it bars them.
   */
  LATE_FRAMES_OF_CRASHED_CLIENT,
  /** Any number of clocks are up to a minute ahead or 20 minutes behind. */
  CLOCK_JUMP,
  /**
   * Clients, or a minority of the machines, are wrong by hours or years, and may be cut off too.
   */
  WRONG_CLOCK,
  /** Each step of a node takes up to 1,000 times as long. */
  SLOW_CPU,
  /**
   * One server, or any number of nodes, have a slower CPU that pauses for 5 to 150 ms at a time.
   */
  CPU_STEAL,
  /** I/O events and timers overtake a server's queued tasks, and its stores may close meanwhile. */
  SLOW_TASK_QUEUE,
  /** A client of a cluster that used the same addresses before issues requests. */
  FOREIGN_CLIENT,
  CLIENT_CRASH,
  /** Clients close, with or without writes in flight, and start new sessions. */
  CLIENT_CLOSE,
  CLIENT_PAUSE
}
