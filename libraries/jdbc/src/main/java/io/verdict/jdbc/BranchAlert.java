package io.verdict.jdbc;

import io.verdict.protocol.transaction.TransactionHandle;

/**
 * A database transaction that needs an operator, because it cannot be given its records' outcome.
 *
 * @param cause a {@code VerdictException} if the outcome is lost or this client may not read it;
 *     the transaction then stays prepared and keeps its locks. So it does with an {@code
 *     SQLException}, if the database refuses to settle it. An {@code XAException} if the database
 *     has ended the transaction in another way, or a failover has lost it. A {@link
 *     DatabaseFailoverException} concerns the whole database, and {@code handle} is then that of a
 *     transaction without records
 */
public record BranchAlert(TransactionHandle handle, Exception cause) {}
