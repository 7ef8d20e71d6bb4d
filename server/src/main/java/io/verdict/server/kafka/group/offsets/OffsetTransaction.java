package io.verdict.server.kafka.group.offsets;

import io.verdict.protocol.transaction.TransactionId;

/**
 * The transaction of an offset commit.
 *
 * @param watchesProducer whether the loss of its producer aborts it before {@code timeoutMillis}
 */
public record OffsetTransaction(TransactionId id, int timeoutMillis, boolean watchesProducer) {}
