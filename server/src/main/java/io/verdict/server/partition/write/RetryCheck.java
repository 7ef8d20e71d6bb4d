package io.verdict.server.partition.write;

import io.verdict.server.partition.PartitionLeader;

/** Tells whether a batch has a sequence that its producer has already used. */
@FunctionalInterface
interface RetryCheck {
  boolean isRetry(PartitionLeader leader);
}
