package io.verdict.server.runtime;

/** What clients can make a node retain, each with its fraction of the heap. See docs/limits.md. */
public enum MemoryUse {
  /** Requests to partition leaders, from their arrival until their response. */
  WRITES(8, Pool.SHARED),
  /** The transactions without a marker and the aborted batches of all replicas. */
  OPEN_TRANSACTIONS(8, Pool.SHARED),
  /** The sequence state of all replicas. */
  SEQUENCES(4, Pool.STATE),
  /** The groups and offsets of all replicas of the offsets topic. */
  CONSUMER_OFFSETS(3, Pool.STATE),
  /** The open epochs of all shards, with their recent outcomes. */
  OPEN_PRODUCERS(3, Pool.STATE),
  /** The members of classic groups, for a session timeout after each join. */
  JOINING_MEMBERS(6, Pool.SEPARATE),
  /** The shards' answers about producer epochs. */
  PRODUCER_CHECKS(16, Pool.SHARED),
  /** The return paths to the producers of other gateways. */
  REMOTE_CLIENTS(32, Pool.SHARED),
  /** The messages that a gateway cannot send yet. */
  FORWARDED_MESSAGES(16, Pool.SHARED),
  /** The votes that a broker would repeat to a shard's new leader. */
  SENT_VOTES(16, Pool.SHARED),
  /** The votes and inquiries that wait for a controller. Only they end open transactions. */
  SHARD_MESSAGES(32, Pool.RESERVED),
  /** Kafka's partial frames, and its requests until their response. */
  KAFKA_REQUESTS(8, Pool.SHARED),
  /** The records that were read for a fetch, and Kafka's unsent responses. */
  KAFKA_RESPONSES(8, Pool.SHARED),
  /** The partitions of fetch sessions, and the refused batches that connections remember. */
  KAFKA_SESSIONS(4, Pool.RESERVED),
  /** The commits that lack a vote. */
  VOTE_TALLIES(8, Pool.SHARED),
  /** The commits that a shard has queued or started. */
  COMMITS(4, Pool.SHARED),
  /** The aborts that a shard has started. */
  ABORTS(16, Pool.RESERVED),
  /** The other requests that wait for a shard's log or store. */
  QUERIES(16, Pool.RESERVED),
  /** The partitions that wait for a shard's decision. */
  INQUIRERS(32, Pool.SHARED),
  /** The connections of native and Kafka clients. */
  CONNECTIONS(3, Pool.RESERVED),
  /** The HTTP connections, with their headers. */
  HTTP_CONNECTIONS(8, Pool.RESERVED),
  /** The pending HTTP commits, with the first 8 KiB of their bodies. */
  HTTP_COMMITS(3, Pool.SEPARATE),
  /** The remainder of the HTTP commits' bodies. */
  HTTP_BODIES(4, Pool.SEPARATE);

  /** How a use competes with the others within the node's total; see {@link NodeMemory}. */
  enum Pool {
    /** Replicated state that does not drain. Together, these uses get half of the heap. */
    STATE(64),
    /** Together, these uses get three eighths of the heap. */
    SHARED(64),
    SEPARATE(32),
    /** As {@link #SEPARATE}, for the uses that end work or let a client connect. */
    RESERVED(16);

    /** A use gets one part in this many of its limit, whatever the others hold. */
    final int guaranteeDivisor;

    Pool(int guaranteeDivisor) {
      this.guaranteeDivisor = guaranteeDivisor;
    }
  }

  final int heapDivisor;
  final Pool pool;

  MemoryUse(int heapDivisor, Pool pool) {
    this.heapDivisor = heapDivisor;
    this.pool = pool;
  }
}
