package io.verdict.simulation;

/** The faults of a simulation. Each run enables a random subset. */
enum FaultKind {
  KILL,
  POWER_LOSS,
  /** Every node, every controller or every broker loses power at once. */
  MASS_POWER_LOSS,
  CRASH_DURING_DISK_OPERATION,
  /** A node loses power just after it sends the next message of a random type. */
  CRASH_AFTER_MESSAGE,
  PAUSE,
  /** Single event loops and workers of a node fall behind the others. */
  SCHEDULING_JITTER,
  DEPOSE_LEADERS,
  DISK_STALL,
  SYNC_ERROR,
  DISK_FULL,
  DISK_WIPE,
  DISK_ROLLBACK,
  DISK_CORRUPTION,
  CLOCK_STEP,
  CLOCK_DRIFT,
  NODE_ISOLATION,
  /** Two sides, in one direction or both. Hosts on neither side reach both. */
  NETWORK_PARTITION,
  /** One controller is cut from clients and brokers, but not from the other controllers. */
  CONTROLLER_CUT,
  LINK_DELAY,
  /** Messages of one type are delayed, so that other connections overtake them. */
  MESSAGE_DELAY,
  /** Loses messages in flight; their senders then duplicate those that did arrive. */
  CONNECTION_RESET,
  PRODUCER_KILL,
  PRODUCER_PAUSE,
  PRODUCER_CLOSE,
  PRODUCER_ISOLATION,
  PRODUCER_REPLACEMENT,
  REASSIGNMENT,
  DRAIN,
  TOPIC_RECREATION,
  /** Turns the compaction of a permanent topic on or off. */
  CLEANUP_POLICY_CHANGE
}
