package io.verdict.server.partition.write;

/**
 * What may be assumed about the sequence of an idempotent producer's batch.
 *
 * @param maySkipSequences whether a producer that may have expired can continue with this batch.
 *     That requires that none of its earlier batches is in doubt
 * @param hasUniqueSequences whether the client never gives used sequences to other records, so that
 *     a duplicate is recognized even after its original was deleted
 */
public record SequenceRules(boolean maySkipSequences, boolean hasUniqueSequences) {}
