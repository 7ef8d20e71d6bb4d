package io.verdict.jdbc;

/**
 * Where a branch is in PostgreSQL's write-ahead log.
 *
 * @param timeline rises at each promotion of a standby
 * @param lsn follows the branch's statements, and precedes its prepare
 */
record WalPosition(long timeline, long lsn, long transactionId) {}
