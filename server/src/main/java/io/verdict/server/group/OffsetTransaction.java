package io.verdict.server.group;

import io.verdict.protocol.transaction.TransactionId;

/**
 * The transaction of an offset commit.
 *
 * @param watchesProducer whether the loss of its producer aborts it before {@code timeoutMillis}
 */
record OffsetTransaction(TransactionId id, int timeoutMillis, boolean watchesProducer) {}
