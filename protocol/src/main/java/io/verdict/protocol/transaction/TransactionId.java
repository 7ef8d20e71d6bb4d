package io.verdict.protocol.transaction;

/**
 * Names one transaction for all time.
 *
 * @param shard the state-log shard that decides it
 * @param sequence counts from 0 without gaps per (producer id, epoch, shard)
 */
public record TransactionId(long producerId, int epoch, int shard, long sequence) {}
