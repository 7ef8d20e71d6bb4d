# `txn latest` reported an unwritten commit after an upgrade

An independent tester repeated [an earlier case](txn-latest-reports-unwritten-commit.md) with a librdkafka producer that was initialized on release 0.2.
Only epochs opened in cluster version 3 were tracked, so its repeated commit still counted as a transaction.

In cluster version 3, a shard now tracks an older epoch from its first registration or commit of protocol V1. That transaction counts as
written, since earlier writes may be unregistered. Later ones begin after its decision, so they register every write.

Such epochs now pay for logged registrations too; no format changes. Closing them at the upgrade was rejected, because it fences running producers.
A commit that was counted twice before the epoch was tracked cannot be subtracted: the log does not show it.

Tests: `KafkaEpochTest.tracksAnEpochFromItsFirstRegistration` and `tracksAnEpochFromItsFirstCommitOfProtocolV1`.
