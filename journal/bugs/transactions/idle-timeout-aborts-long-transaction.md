# The idle timeout aborted an open transaction

An independent tester of the clients and connectors kept the brokers down for two hours, with a transaction timeout of one day. Flink
lost a checkpoint. Only inquiries renewed the epoch, so it was closed after an hour. Near the producer limit, an election and a few
seconds without inquiries sufficed; that case was known from reading.

`EpochEvictor` now reads the logged [registrations](../kafka-clients/held-commit-loses-flink-checkpoint.md). An epoch with one is kept for the idle timeout plus the
transaction's timeout, also at the producer limit, and is renewed while a registered partition has no quorum. Sparing the epochs with an
inquiry was rejected, since an election forgets them.

Such epochs count longer against the limit. A Java transaction with offsets and no records needed [its own fix](../groups/offsets-only-transaction-expires.md).

Tests: the three `outlasts` tests of `RegisteredTransactionTest`.
