package io.verdict.client;

import io.verdict.protocol.transaction.TransactionHandle;
import java.util.List;

/**
 * The transaction is durable, and consumers will receive all of its records.
 *
 * @param handle the transaction that committed
 * @param duplicate whether {@link VerdictProducer#commitRecords} found its key committed by another
 *     call. That is a success: the other call's records are delivered, and this call's are not
 * @param attemptCount the number of transactions that the call began; 0 for a resolved handle
 * @param positions each record's position, in send order; empty for a duplicate and for a resolved
 *     handle
 */
public record Committed(
    TransactionHandle handle, boolean duplicate, int attemptCount, List<RecordPosition> positions)
    implements FinalOutcome {}
