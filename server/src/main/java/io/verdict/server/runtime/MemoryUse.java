package io.verdict.server.runtime;

/** What clients can make a node retain, each with its fraction of the heap. See docs/limits.md. */
public enum MemoryUse {
  /** Requests to partition leaders, from their arrival until their response. */
  WRITES(8, Pool.SHARED),
  /** The transactions without a marker and the aborted batches of all replicas. */
  OPEN_TRANSACTIONS(8, Pool.SHARED),
  /** The sequence state of all replicas. */
  SEQUENCES(4, Pool.RESERVED),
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
  /** The commits that lack a vote. */
  VOTE_TALLIES(8, Pool.SHARED),
  /** The commits that a shard has queued or started. */
  COMMITS(4, Pool.SHARED),
  /** The aborts that a shard has started. */
  ABORTS(16, Pool.RESERVED),
  /** The other requests that wait for a shard's log or store. */
  QUERIES(16, Pool.RESERVED),
  /** The partitions that wait for a shard's decision. */
  INQUIRERS(32, Pool.SHARED);

  /** Whether other uses can take a budget's bytes. */
  enum Pool {
    /** Together, these uses get three eighths of the heap. */
    SHARED,
    RESERVED
  }

  final int heapDivisor;
  final Pool pool;

  MemoryUse(int heapDivisor, Pool pool) {
    this.heapDivisor = heapDivisor;
    this.pool = pool;
  }
}
